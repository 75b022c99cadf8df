// Package request defines the records by which a tablet asks for a change to rows that PostgreSQL owns, and learns the verdict.
//
// A request is a record of Type that its tablet puts once, in a table that tablets may write but not read. Its verdict is a record
// of VerdictType in the same region, which many may read and only the request's key opens. journal/postgres-requests.md has the design.
package request

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

const (
	// Type and VerdictType are the types of the two records.
	Type        = "_request"
	VerdictType = "_verdict"
	// MarksField is the field of a published record that says which requests it includes: by Marker, the highest Number applied to it.
	MarksField = "_grouplog_requests"
	// Earlier follows a Marker there, as the name of a list of its last few other numbers.
	Earlier = "<"
	// AuthorField and the others are the names of those members of a Request.
	AuthorField, AfterField, EditsField, FallbacksField = "author", "after", "edits", "fallbacks"
	RepeatsField, ReadsField, RetriedByField            = "repeats", "reads", "retried_by"
	// RuleName is that of the connector's rules.
	RuleName = "postgres"
	// RegionPrefix starts the name of each region that has requests and verdicts.
	RegionPrefix = "_requests-"
	// Patience is how long a tablet takes the lack of a verdict to mean that there has been none. Verdicts are kept for longer.
	Patience = 30 * 24 * time.Hour
	// Format is the version of a request's fields.
	Format = 1
	// KeySize is the size of a request's key.
	KeySize = 16
	// MaxSize leaves a request's record room for its author, and for the margin that the leader keeps from a writer who cannot read.
	MaxSize = 3 << 20
)

// Request is the fields of a request's record. The record's id is random, so that nobody else can take it first.
type Request struct {
	Format int    `json:"format"`
	Author string `json:"author,omitempty"` // the leader fills in the token's user, and a rule refuses any other
	// Stream is a tablet's secret name for a run of its requests, in which Number rises.
	Stream     string          `json:"stream"`
	Number     int64           `json:"number"`
	Session    uint32          `json:"session,omitempty"`    // random for each opening of the store
	Made       time.Time       `json:"made"`                 // by the tablet's clock
	AppVersion string          `json:"app_version"`          // when it was queued
	After      []string        `json:"after,omitempty"`      // the ids of the stream's earlier requests, without which this one is refused
	Edits      json.RawMessage `json:"edits"`                // a list of objects, each with at least the type and the id of a record
	Fallbacks  json.RawMessage `json:"fallbacks,omitempty"`  // a list of Fallback, which apply in order
	Repeats    []Origin        `json:"repeats,omitempty"`    // of the parts that it makes again
	Reads      []string        `json:"reads,omitempty"`      // the author's scopes, if it has conditions. Only the leader may fill them in
	RetriedBy  string          `json:"retried_by,omitempty"` // who in the office has run it again. Only a node may fill that in
	Key        []byte          `json:"key"`                  // random; it seals the verdict
}

// Place is the place of the request's record. A table so lists each stream's requests in order.
func (r Request) Place() string { return fmt.Sprintf("%s/%019d", Sender(r.Stream), r.Number) }

// Marker is the request's name in marks. Copies of a store share its stream, so only within a session does a number stand for all lower ones.
func (r Request) Marker() string {
	if r.Session == 0 {
		return Sender(r.Stream)
	}
	return Sender(fmt.Sprint(r.Stream, "/", r.Session))
}

// Next starts the request after this one, or after the zero request a new stream.
// Its number follows the clock, so that a store which is restored from a backup does not use a number again.
func (r Request) Next(now time.Time, appVersion string) Request {
	key := make([]byte, KeySize)
	_, _ = rand.Read(key) // documented never to fail
	return Request{
		Format: Format, Stream: cmp.Or(r.Stream, rand.Text()), Number: max(r.Number+1, now.UnixMilli()),
		Made: now.UTC().Truncate(time.Millisecond), AppVersion: appVersion, Key: key,
	}
}

// Put returns the edit that makes the request's record, with these edits in it.
func (r Request) Put(edits []Edit, fallbacks ...Fallback) (_ *pb.Edit, err error) {
	r.Edits, err = json.Marshal(edits)
	if err == nil && len(fallbacks) > 0 {
		r.Fallbacks, err = json.Marshal(fallbacks)
	}
	text, textErr := json.Marshal(r)
	var fields map[string]json.RawMessage
	if err := cmp.Or(err, textErr, json.Unmarshal(text, &fields), checkVersion(r.AppVersion)); err != nil {
		return nil, wire.Refuse(record.CodeInvalid, "%v", err)
	}
	put := &pb.Edit{Op: pb.Edit_PUT, Type: Type, Id: rand.Text(), Place: new(r.Place())}
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		put.Fields = append(put.Fields, &pb.Field{Name: name, Value: fields[name]})
	}
	if rejection := record.Validate(put); rejection != nil {
		return nil, wire.ErrorOf(rejection)
	}
	if len(text) > MaxSize {
		return nil, wire.Refuse(wire.CodeTooLarge, "it has %d bytes as JSON, and may have %d", len(text), MaxSize)
	}
	return put, nil
}

// Of undoes Put.
func Of(put *pb.Edit) (r Request) {
	text, _ := json.Marshal(valuesOf(put.Fields))
	_ = json.Unmarshal(text, &r) // Put has made it of JSON
	return r
}

// Sender names a stream to other readers, who cannot then write in it. It is the place of the stream's verdicts.
func Sender(stream string) string {
	sum := sha256.Sum256([]byte(stream))
	return hex.EncodeToString(sum[:12])
}

// Region is that of a sender's requests and verdicts. It depends on no assignment, and no district's scope covers it.
// There are enough of them to spread over the shards, and few enough for verdicts to share uploads.
func Region(sender string) string {
	sum := sha256.Sum256([]byte(sender))
	return fmt.Sprintf("%s%02d", RegionPrefix, sum[0]%64)
}

// InRegion reports whether a region is one of those. A record of Type in any other is no request.
func InRegion(region string) bool { return strings.HasPrefix(region, RegionPrefix) }

// Marks is a published record's MarksField.
type Marks map[string]json.RawMessage

// MarksOf reads that.
func MarksOf(body record.Body) Marks {
	marks := Marks{}
	_ = json.Unmarshal(body.Get(MarksField).Value, &marks) // most records have none
	return marks
}

// Of returns the numbers of a marker's requests that the record names, the highest first. That is 0 if there is none.
func (m Marks) Of(marker string) []int64 {
	var highest int64
	var earlier []int64
	_, _ = json.Unmarshal(m[marker], &highest), json.Unmarshal(m[marker+Earlier], &earlier) // either may be missing
	return append([]int64{highest}, earlier...)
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

func checkVersion(version string) error {
	return record.CheckName("app's version", cmp.Or(version, "none"))
}

func (r Request) check() error {
	if r.Format != Format || r.Number < 1 || len(r.Key) != KeySize {
		return fmt.Errorf("a request needs the format %d, a number from 1, and a key of %d bytes", Format, KeySize)
	}
	var edits []struct{ Type, ID string }
	if json.Unmarshal(r.Edits, &edits) != nil || len(edits) == 0 {
		return errors.New("a request needs a list of edits, each with the type and the id of a record")
	}
	err := errors.Join(record.CheckName("author", r.Author), record.CheckName("stream", r.Stream), checkVersion(r.AppVersion), checkFallbacks(r.Fallbacks, len(edits)))
	for i := 0; i < len(edits) && err == nil; i++ {
		err = errors.Join(record.CheckName("type of an edit", edits[i].Type), record.CheckName("id of an edit", edits[i].ID))
	}
	return err
}
