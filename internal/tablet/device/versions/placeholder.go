package versions

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// The queue drafts an edit on the record that its author saw. Where only a value's fingerprint is known, that record has a placeholder.
// A request to PostgreSQL carries it among the values that were seen, where it equals no real one.

const placeholderStart, placeholderEnd = `{"_grouplog_replaced":"`, `"}`

func placeholder(field string, fingerprint uint64) *pb.Field {
	return &pb.Field{Name: field, Value: fmt.Appendf(nil, "%s%016x%s", placeholderStart, fingerprint, placeholderEnd)}
}

func parsePlaceholder(f record.Field) (fingerprint uint64, is bool) {
	rest, is := bytes.CutPrefix(f.Value, []byte(placeholderStart))
	if !is {
		return 0, false
	}
	fingerprint, err := strconv.ParseUint(string(bytes.TrimSuffix(rest, []byte(placeholderEnd))), 16, 64)
	return fingerprint, err == nil
}

// Fingerprint is that of a field, or of the value that a placeholder stands for.
func Fingerprint(f record.Field) uint64 {
	if fingerprint, is := parsePlaceholder(f); is {
		return fingerprint
	}
	return f.Fingerprint()
}

// MayBeUnmeant reports whether a put's author may have left a field of its draft as the form showed it, or never have seen the one that it removes.
func MayBeUnmeant(f *pb.Field) bool {
	return f != nil && (f.GetSeen() == unmeant || f.Kind == pb.Field_ABSENT && f.GetSeen() == unknown)
}

// WithoutPlaceholders returns a record that is fit to be shown. It takes those fields from one that has been.
func WithoutPlaceholders(r record.Record, shown record.Body) record.Record {
	var kept record.Body
	for f := range r.Body.Fields() {
		if _, is := parsePlaceholder(f); !is {
			kept = kept.With(f)
		} else if known := shown.Get(string(f.Name)); known.Kind != pb.Field_ABSENT {
			kept = kept.With(known)
		}
	}
	return record.Record{Key: r.Key, Body: kept}
}

// placeOtherThan stands for a place that has been forgotten.
func placeOtherThan(places ...string) (other string) {
	for slices.Contains(places, other) {
		other += "-"
	}
	return other
}
