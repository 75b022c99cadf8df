package connector

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/grouplog/grouplog/internal/format/erasure"
	"github.com/grouplog/grouplog/internal/format/request"
)

// submission is a request as decide.sql takes it. One with a code is refused without being tried.
type submission struct {
	VerdictID  string   `json:"verdict_id"`
	ID         string   `json:"id"`
	Region     string   `json:"region"`
	Author     string   `json:"author"`
	Sender     string   `json:"sender"`
	Marker     string   `json:"marker"`
	Number     int64    `json:"number,omitempty"`
	Made       string   `json:"made,omitempty"`
	AppVersion string   `json:"app_version,omitempty"`
	After      []string `json:"after,omitempty"`
	Edits      string   `json:"edits,omitempty"`
	Fallbacks  string   `json:"fallbacks,omitempty"`
	Origins    []origin `json:"origins,omitempty"`
	Reads      []string `json:"reads,omitempty"`
	RetriedBy  string   `json:"retried_by,omitempty"`
	Key        []byte   `json:"key,omitempty"`
	Code       string   `json:"code,omitempty"`
	Message    string   `json:"message,omitempty"`
	Slow       bool     `json:"slow,omitempty"`
	Erased     bool     `json:"erased,omitempty"` // some of its edits have been
	// Came is when the cluster took it. If only its record tells, it is when the connector read that.
	Came time.Time `json:"came,omitzero"`
	// These are for a request that the database has forgotten.
	Turn      int64 `json:"turn,omitempty"`       // that it had
	Applied   bool  `json:"applied,omitempty"`    // by its verdict or its turn note
	Included  bool  `json:"included,omitempty"`   // the rows have it, so the function is not called
	MustApply bool  `json:"must_apply,omitempty"` // it has before, so a refusal is the operator's to accept

	arrived     time.Time // in the cluster. If only its record tells, when it was made
	read        time.Time // by this connector
	rows        []rowKey  // that its edits name
	conditional bool
}

// size is about the memory that it takes in a queue.
func (s *submission) size() int {
	return 800 + len(s.Edits) + len(s.Fallbacks) + 100*(len(s.Origins)+len(s.rows))
}

// repeats reports whether it makes parts of another request again.
func (s *submission) repeats() bool {
	return slices.ContainsFunc(s.Origins, func(o origin) bool { return o.VerdictID != s.VerdictID })
}

// origin is a request.Origin as grouplog.repeated has it.
type origin struct {
	VerdictID string `json:"verdict_id"`
	Edit      int    `json:"edit"` // its index in this request
	Part      int64  `json:"part"`
	Again     bool   `json:"again,omitempty"`
	Marker    string `json:"marker,omitempty"` // if it is another request's
}

func verdictIDs(submissions []submission) (ids []string) {
	for _, s := range submissions {
		ids = append(ids, s.VerdictID)
	}
	return ids
}

// readSubmission reads a request's record. author is from the feed, or empty if only the record tells.
func readSubmission(region, id, author string, fields []byte) submission {
	r, err := request.Parse(fields)
	author = cmp.Or(author, r.Author)
	s := submission{ID: id, Region: region, Author: asText(author), Sender: request.Sender(r.Stream), Marker: r.Marker(), Edits: string(r.Edits), Came: time.Now(), read: time.Now()}
	s.VerdictID = request.VerdictID(s.Sender, id)
	if len(r.Key) == request.KeySize {
		s.Key = r.Key
	}
	if err != nil {
		s.Code, s.Message = request.CodeMalformed, asText(err.Error())
		return s
	}
	s.Number, s.AppVersion, s.Fallbacks, s.Reads = r.Number, r.AppVersion, string(r.Fallbacks), r.Reads
	s.RetriedBy = asText(r.RetriedBy)
	for _, o := range r.Origins(id) {
		part := xxhash.Sum64String(fmt.Sprint(o.FirstEdit, "/", o.Field))
		marker := ""
		if o.Request != id {
			marker = o.Marker(r.Stream)
		}
		s.Origins = append(s.Origins, origin{request.VerdictID(s.Sender, o.Request), o.Edit, int64(part), o.Again, marker})
	}
	if strings.Contains(s.Edits, erasure.Op) {
		s.noteErased()
	}
	s.conditional = len(request.Conditions(r.Edits)) > 0
	var named []struct{ Type, ID string }
	_ = json.Unmarshal(r.Edits, &named) // a row that is missed costs a conflict at most
	for _, row := range named {
		s.rows = append(s.rows, rowKey(xxhash.Sum64String(row.Type+"/"+row.ID)))
	}
	for i, scope := range s.Reads {
		s.Reads[i] = asText(scope)
	}
	if year := r.Made.UTC().Year(); year > 1 && year <= 9999 { // a clock that is far off costs no work
		s.Made, s.arrived = r.Made.UTC().Format(time.RFC3339Nano), r.Made
	}
	for _, earlier := range r.After {
		s.After = append(s.After, request.VerdictID(s.Sender, earlier))
	}
	return s
}

// asText replaces the one character that PostgreSQL's text cannot hold.
func asText(s string) string { return strings.ReplaceAll(s, "\x00", "\ufffd") }
