package codec

import "github.com/grouplog/grouplog/internal/format/record"

// Every replica turns each logged put into a snapshot's record, and encoding takes three times as long as decoding. But a put's code
// mostly ends in the very bits that AppendBody would write. So a decoder can echo what it reads to an encoder.

// TranscodePut decodes the code of a single put. It appends the put's body to body, and what AppendBody makes of that to code.
func (m *Model) TranscodePut(body, code, data []byte, limit int) (_, _ []byte, _ error) {
	if isModelled(data) {
		d, e := m.newDecoder(data), m.newEncoder()
		defer d.release()
		defer e.release()
		if fields, ok := d.echoPut(e); ok && len(fields) <= limit {
			return append(body, fields...), e.appendBody(code, fields), nil
		}
	}
	plain, err := m.DecodeUpdates(body, data, limit)
	if err != nil {
		return body, code, err
	}
	update := record.NewScanner(plain[len(body):])
	op, key, fields := update.Update()
	if op != record.Put || update.More() || update.Err() != nil {
		return body, code, ErrCorrupt
	}
	code = m.AppendBody(code, record.Key(key), fields)
	return append(plain[:len(body)], fields...), code, nil
}

// echoPut reads a put, and reports whether it has left e just as encoding that body would.
func (d *decoder) echoPut(e *encoder) (body []byte, ok bool) {
	var op record.Op
	op, e.plain = d.heading(e.plain[:0])
	if op != record.Put || d.spelled > 0 { // the body's matches would count from the key's text
		return nil, false
	}
	d.echo, d.echoed = e, d.in.at
	body = d.body(recordShapes)
	d.echoUpTo(d.in.at)
	return body, d.in.ended() && !e.unfit
}

// echoUpTo copies the bits that have not been echoed yet.
func (d *decoder) echoUpTo(end uint) {
	in := d.in
	for in.at = d.echoed; in.at < min(end, in.end); {
		n := min(end-in.at, 31)
		d.echo.out.write(in.read(n), n)
	}
	d.echoed = end
}

// echoRaw follows a raw value that began at this bit. Its literals start on whole bytes, so it is encoded again.
func (d *decoder) echoRaw(began uint, value []byte) {
	d.echoUpTo(began)
	d.echo.raw(value)
	d.echoed = d.in.at
}

// echoText follows a value of free text whose symbol began at this bit, and judges it as encoder.spell has.
func (d *decoder) echoText(began uint, text []byte, quoted bool) {
	size := len(text)
	if quoted {
		size += 2
	}
	d.echo.noteSpelled(int(d.in.at-began), size)
	// Whether a long word has counted as awkward depends on the matches within it.
	for len(text) > awkwardWord && !d.echo.unfit {
		w := firstWord(text)
		d.echo.unfit, text = len(w) > awkwardWord, text[len(w):]
	}
}
