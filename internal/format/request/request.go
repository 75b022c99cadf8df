// Package request defines the records by which a tablet asks for a change to rows that PostgreSQL owns, and learns the verdict.
//
// A request is a record of Type that its tablet puts once, in a table that tablets may write but not read. Its verdict is a record
// of VerdictType in the same region, which many may read and only the request's key opens. journal/postgres-requests.md has the design.
package request

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/grouplog/grouplog/internal/format/record"
)

const (
	// Type and VerdictType are the types of the two records.
	Type        = "_request"
	VerdictType = "_verdict"
	// MarksField is the field of a published record that says which requests it includes: by Sender, the highest Number applied to it.
	MarksField = "_requests"
	// Format is the version of a request's fields.
	Format = 1
	// KeySize is the size of a request's key.
	KeySize = 16
)

// Request is the fields of a request's record. The record's id is random, so that nobody else can take it first.
type Request struct {
	Format int    `json:"format"`
	Author string `json:"author"` // a rule holds it to the token's user
	// Stream is a random name for a run of one author's requests from one tablet to one region, which Number counts from 1.
	Stream     string          `json:"stream"`
	Number     int64           `json:"number"`
	Made       time.Time       `json:"made"`            // by the tablet's clock
	AppVersion string          `json:"app_version"`     // when it was queued
	After      []string        `json:"after,omitempty"` // the ids of the stream's earlier requests, without which this one is refused
	Edits      json.RawMessage `json:"edits"`           // a list of objects, each with at least the type and the id of a record
	Key        []byte          `json:"key"`             // random; it seals the verdict
}

// Place is the place of the request's record. A table so lists each stream's requests in order.
func (r *Request) Place() string { return fmt.Sprintf("%s/%019d", r.Stream, r.Number) }

// Sender names a stream to other readers, without naming its author. It is the place of the stream's verdicts.
func Sender(region, author, stream string) string {
	sum := sha256.Sum256(record.AppendBytes(record.AppendBytes(record.AppendBytes(nil, region), author), stream))
	return hex.EncodeToString(sum[:12])
}

// VerdictID is the id of the verdict on a sender's request.
func VerdictID(sender, id string) string {
	sum := sha256.Sum256([]byte(sender + id))
	return hex.EncodeToString(sum[:16])
}

// Parse reads a request from its record's fields, as a JSON object. With an error it returns what it could read, which may do to address a refusal.
func Parse(fields []byte) (r Request, err error) {
	err = json.Unmarshal(fields, &r)
	if err != nil { // a member that does not fit can end the decoding
		var address struct {
			Author, Stream string
			Key            []byte
		}
		_ = json.Unmarshal(fields, &address) // it reads each member that fits
		r.Author, r.Stream, r.Key = address.Author, address.Stream, address.Key
	}
	if r.Format > Format {
		return r, fmt.Errorf("the request has format %d, and this connector reads format %d", r.Format, Format)
	}
	if err != nil {
		return r, err
	}
	return r, r.check()
}

func (r *Request) check() error {
	if r.Format != Format || r.Number < 1 || len(r.Key) != KeySize {
		return fmt.Errorf("a request needs the format %d, a number from 1, and a key of %d bytes", Format, KeySize)
	}
	var edits []struct{ Type, ID string }
	if json.Unmarshal(r.Edits, &edits) != nil || len(edits) == 0 {
		return errors.New("a request needs a list of edits, each with the type and the id of a record")
	}
	err := errors.Join(record.CheckName("author", r.Author), record.CheckName("stream", r.Stream), record.CheckName("app's version", r.AppVersion))
	for i := 0; i < len(edits) && err == nil; i++ {
		err = errors.Join(record.CheckName("type of an edit", edits[i].Type), record.CheckName("id of an edit", edits[i].ID))
	}
	return err
}
