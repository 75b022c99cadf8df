package office

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
)

// decodingFactor is the memory that a body takes on its way to the leader, for each of its bytes: copies of an edit's values,
// the encoded edits, and those compressed.
const decodingFactor = 4

// The decoder's own check for repeated names holds every name of an object, at ten times their size. checkShape makes it where it matters.
var anyNames = jsontext.AllowDuplicateNames(true)

// A body is read in pieces that grow, so that its memory follows what has arrived.
const firstPiece, largestPiece = 4 << 10, 256 << 10

// receive reads the body and returns its size. Only the ticket is charged meanwhile, and only for what has arrived. So a slow or
// stalled client is held to its device's share, and is cut off if slow links hold too much.
func (r *request) receive() (size int64, err error) {
	if r.ContentLength > maxBodyBytes {
		return 0, errBodySize
	}
	for err == nil && size != r.ContentLength {
		// ReadFrom would grow a buffer that has less room left than MinRead.
		wanted := min(max(size, firstPiece), largestPiece) - bytes.MinRead
		buffer := bytes.NewBuffer(make([]byte, 0, wanted+bytes.MinRead))
		_, err = buffer.ReadFrom(io.LimitReader(r.Body, wanted))
		piece := buffer.Bytes()
		r.body, size = append(r.body, piece), size+int64(len(piece))
		if size > maxBodyBytes {
			return 0, errBodySize
		}
		err = cmp.Or(err, r.ticket.Add(len(piece)))
		if int64(len(piece)) < wanted {
			break
		}
	}
	if err == nil {
		_ = r.ticket.Add(int(size)) // for the copy that joins the pieces; it holds back the next bodies, since this one has arrived
	}
	return size, err
}

// decode reads the body into v. An empty one leaves v as it is.
func (r *request) decode(v any) (err error) {
	var size int64
	for _, piece := range r.body {
		size += int64(len(piece))
	}
	if size == 0 {
		return nil
	}
	r.decoded, err = r.decoding.take(r.Context(), decodingFactor*size)
	if err != nil {
		return err
	}
	makeRoom(decodingFactor * size)
	body := bytes.Join(r.body, nil)
	r.body = nil
	makeRoom((decodingFactor - 1) * size) // the pieces are garbage now
	err = checkShape(jsontext.NewDecoder(bytes.NewBuffer(body), anyNames), "")
	if err == nil {
		err = jsonv2.Unmarshal(body, v, jsonv2.RejectUnknownMembers(true), anyNames)
	}
	if _, refused := errors.AsType[*wire.Refusal](err); err == nil || refused {
		return err
	}
	return wire.Refuse(wire.CodeMalformed, "the body: %.300s", describeJSONError(err))
}

// maxMembers is above the members of any object that the interface defines.
const maxMembers = 32

// checkShape reads the value of a member, in little memory. It refuses what decoding would not notice, or would need too much memory for.
func checkShape(d *jsontext.Decoder, member string) error {
	kind := d.PeekKind()
	switch {
	case kind == 'n' && (member == "require" || member == "require_hash" || member == "seen"):
		return emptyCondition(member)
	case kind != '{' && kind != '[':
		return d.SkipValue()
	case member == "fields" || member == "bytes" || member == "absent":
		return checkFieldList(d)
	}
	var names []string
	return eachInside(d, func(name string) error {
		if kind == '{' && (slices.Contains(names, name) || len(names) == maxMembers) {
			return fmt.Errorf("%.100q is given twice, or is one of too many members", d.StackPointer())
		}
		if kind == '{' {
			names = append(names, name)
		}
		return checkShape(d, name)
	})
}

func checkFieldList(d *jsontext.Decoder) error {
	isObject, count, names := d.PeekKind() == '{', 0, map[string]bool{}
	return eachInside(d, func(name string) error {
		count++
		if count > record.MaxFields {
			return wire.Refuse(wire.CodeTooLarge, "an edit may name at most %d fields", record.MaxFields)
		}
		if isObject && names[name] {
			return fmt.Errorf("%.100q is given twice", d.StackPointer())
		}
		names[name] = true
		return d.SkipValue()
	})
}

// eachInside reads an object or a list. read must read one value, which has a name if it is a member.
func eachInside(d *jsontext.Decoder, read func(name string) error) error {
	open, err := d.ReadToken()
	isObject := open.Kind() == '{'
	for err == nil && d.PeekKind() != '}' && d.PeekKind() != ']' {
		var name string
		if isObject {
			token, err := d.ReadToken()
			if err != nil {
				return err
			}
			name = token.String()
		}
		err = read(name)
	}
	if err == nil {
		_, err = d.ReadToken()
	}
	return err
}

// emptyCondition refuses what a script sends when its look-up has failed. Taken for no condition, it would overwrite.
func emptyCondition(name string) error {
	return wire.Refuse(wire.CodeMalformed, "%s is given but empty: fill it in, or leave it out to write without it", name)
}

// describeJSONError says where the body went wrong, without the names of Go types.
func describeJSONError(err error) string {
	bad, ok := errors.AsType[*jsonv2.SemanticError](err)
	switch {
	case !ok:
		return strings.TrimPrefix(err.Error(), "jsontext: ")
	case bad.Err != nil:
		return fmt.Sprintf("%q: %v", bad.JSONPointer, bad.Err)
	}
	return fmt.Sprintf("%q holds the wrong kind of value", bad.JSONPointer)
}
