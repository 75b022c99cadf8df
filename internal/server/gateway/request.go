package gateway

import (
	"bufio"
	"errors"
	"io"
	"net/http"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// lingerTime is how long the rest of a refused request is waited for.
const lingerTime = time.Second

// The memory of each part of a request once it is decoded, roughly.
const tableBytes, cursorBytes, nameBytes = 256, 160, 32

// packedFactor is the same for each byte of a packed list of numbers.
const packedFactor = 4

var errTooManyUploads = wire.Refuse(wire.CodeTooLarge, "a request may hold at most %d uploads", wire.MaxUploads)

// countedBody charges the bytes of a request as they arrive, so that a size that is only claimed takes no room.
type countedBody struct{ *session }

func (b countedBody) Read(p []byte) (int, error) {
	n, err := b.http.Body.Read(p)
	b.attempt.BytesIn += int64(n)
	if refusal := b.ticket.Add(n); refusal != nil {
		return 0, refusal
	}
	return n, err
}

// drain discards a small refused request, so that its retry can use the same connection and save a handshake.
func drain(r *http.Request) bool {
	if r.ContentLength < 0 || r.ContentLength > 32<<10 {
		return false
	}
	_, err := io.Copy(io.Discard, r.Body)
	return err == nil
}

// readFrame returns the next frame's payload, or io.EOF after the last.
func readFrame(body *bufio.Reader, want wire.Kind) ([]byte, error) {
	kind, payload, err := wire.ReadFrame(body)
	switch {
	case errors.Is(err, io.ErrUnexpectedEOF):
		return nil, wire.Refuse(wire.CodeMalformed, "the request ends inside a frame")
	case err == nil && kind != want:
		return nil, wire.Refuse(wire.CodeMalformed, "expected a frame of kind %d, not %d", want, kind)
	}
	return payload, err
}

func unmarshal(payload []byte, m proto.Message) error {
	if err := proto.Unmarshal(payload, m); err != nil {
		return wire.Refuse(wire.CodeMalformed, "a frame does not decode: %v", err)
	}
	return nil
}

var errTooManyMarks = wire.Refuse(wire.CodeTooLarge, "a request may ask about at most %d marks", wire.MaxMarks)

func (s *session) readRequest() (*pb.SyncRequest, error) {
	payload, err := readFrame(s.body, wire.SyncRequest)
	if err == io.EOF {
		err = wire.Refuse(wire.CodeMalformed, "the request is empty")
	}
	if err != nil {
		return nil, err
	}
	// Counting comes before decoding, which would turn two bytes into a hundred.
	var tables, needs, cursors, regions, packed, located, marks int
	wire.EachField(payload, func(number protowire.Number, table []byte) {
		if number == 16 { // SyncRequest.codecs
			packed += len(table)
			return
		}
		if number == 17 { // SyncRequest.locate
			located++
			return
		}
		if number == 50 { // SyncRequest.erasures
			wire.EachField(table, func(protowire.Number, []byte) { needs++ })
			return
		}
		if number != 2 { // SyncRequest.tables
			regions++
			return
		}
		tables++
		wire.EachField(table, func(number protowire.Number, value []byte) {
			switch number {
			case 3: // TableRequest.needs
				needs++
			case 4, 5, 20: // cursors, staged and summaries
				cursors++
			case 7: // models
				packed += len(value)
			case 16: // repeats
				marks, packed = marks+1, packed+len(value)
			}
		})
	})
	if tables > wire.MaxTables || needs > wire.MaxNeeds || cursors > wire.MaxCursors {
		return nil, wire.Refuse(wire.CodeTooLarge, "a request may name at most %d tables, %d needs and %d cursors", wire.MaxTables, wire.MaxNeeds, wire.MaxCursors)
	}
	if located > wire.MaxLocated {
		return nil, wire.Refuse(wire.CodeTooLarge, "a request may locate at most %d records", wire.MaxLocated)
	}
	if marks > wire.MaxMarks {
		return nil, errTooManyMarks
	}
	if regions > wire.MaxUploads+1 { // one is the home region
		return nil, errTooManyUploads
	}
	if err := s.ticket.Add((tables+located)*tableBytes + (needs+cursors+marks)*cursorBytes + regions*nameBytes + packed*packedFactor); err != nil {
		return nil, err
	}
	var request pb.SyncRequest
	if err := unmarshal(payload, &request); err != nil {
		return nil, err
	}
	writers := len(request.OnTrails.GetWriters())
	for _, table := range request.Tables {
		writers += len(table.Writers)
		if err := errors.Join(record.CheckName("region", table.Region), record.CheckName("type", table.Type)); err != nil {
			return nil, wire.Refuse(wire.CodeMalformed, "%v", err)
		}
		if len(table.Summaries) > wire.MaxSummaries {
			return nil, wire.Refuse(wire.CodeTooLarge, "a request may have at most %d summaries of a table", wire.MaxSummaries)
		}
		for _, r := range table.Repeats {
			marks += len(r.Marks) - 1
			if err := record.CheckName("id", r.Id); err != nil {
				return nil, wire.Refuse(wire.CodeMalformed, "%v", err)
			}
			r.Positions = nil // a live reply would keep them
		}
		for _, need := range table.Needs {
			need.Low, need.High = clipBound(need.Low), clipBound(need.High)
		}
	}
	for _, ref := range request.Locate {
		if err := errors.Join(record.CheckName("region", ref.Region), record.CheckName("type", ref.Type), record.CheckName("id", ref.Id)); err != nil {
			return nil, wire.Refuse(wire.CodeMalformed, "%v", err)
		}
	}
	if marks > wire.MaxMarks {
		return nil, errTooManyMarks
	}
	if writers > wire.MaxWriters {
		return nil, wire.Refuse(wire.CodeTooLarge, "a request may ask about at most %d writers", wire.MaxWriters)
	}
	return &request, s.ticket.Add(writers * cursorBytes)
}

// clipBound matters since a need is kept by a live reply, and is sampled for regrouping.
func clipBound(bound []byte) []byte {
	if len(bound) <= wire.LongestBound {
		return bound
	}
	return slices.Clone(bound[:wire.LongestBound])
}

// readUpload returns the next upload and the memory that the ticket holds for it, or io.EOF after the last.
func (s *session) readUpload() (_ *pb.Upload, size int, _ error) {
	payload, err := readFrame(s.body, wire.Upload)
	if err != nil {
		return nil, 0, err
	}
	types := 0
	wire.EachField(payload, func(number protowire.Number, _ []byte) {
		if number == 2 { // Upload.types
			types++
		}
	})
	if types > wire.MaxUploadTypes {
		return nil, 0, wire.Refuse(wire.CodeTooLarge, "an upload may name at most %d types", wire.MaxUploadTypes)
	}
	decoded := uploadBytes + 3*types*nameBytes // each may also be listed as unwritable and unreadable
	if err := s.ticket.Add(decoded); err != nil {
		return nil, 0, err
	}
	var upload pb.Upload
	if err := unmarshal(payload, &upload); err != nil {
		return nil, 0, err
	}
	d := upload.Dependencies
	listed := (len(upload.Behind) + len(d.GetEdits()) + 2*len(d.GetSequences()) + len(d.GetIndexes())) * packedFactor
	return &upload, len(payload) + decoded + listed, s.ticket.Add(listed)
}
