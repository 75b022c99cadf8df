package store

import (
	"encoding/hex"
	"fmt"
	"io"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/proto/pb"
)

// keptReviewRows hold the traces of reviews that have left the history while a replica of their records' shard was behind.
const keptReviewRows = "kept-review/"

func reviewName(r *pb.Reviewed) string { return fmt.Sprintf("%016x", r.Claim.Attempt) }

// TraceID is what a trace has in place of a record's id.
func TraceID(id string) string { return hex.EncodeToString([]byte(IDHash(id))) }

// TraceOf returns what may outlast a trim of a review or a resolution: its claim, and an empty edit for each of its records.
func TraceOf(r *pb.Reviewed) *pb.Reviewed {
	item := new(pb.Refused)
	if r.Conflict != nil {
		item.Edits = append(item.Edits, &pb.Edit{Type: r.Conflict.Type, Id: TraceID(r.Conflict.Record)})
	}
	for _, i := range r.Claim.Edits {
		item.Edits = append(item.Edits, &pb.Edit{Type: r.Refused.Edits[i].Type, Id: TraceID(r.Refused.Edits[i].Id)})
	}
	return &pb.Reviewed{Claim: r.Claim, Refused: item}
}

// KeptReviews returns at most so many traces that come after one, which may be nil.
func (s *Shard) KeptReviews(after *pb.Reviewed, most int) (page []*pb.Reviewed, _ error) {
	var last string
	if after != nil {
		last = reviewName(after)
	}
	err := s.Rows(keptReviewRows, last, func(_ string, value []byte) error {
		if len(page) == most {
			return io.EOF
		}
		page = append(page, new(pb.Reviewed))
		return proto.Unmarshal(value, page[len(page)-1])
	})
	return page, err
}

// KeepReview stores a trace.
func (e *Entry) KeepReview(trace *pb.Reviewed) { e.SetRow(keptReviewRows+reviewName(trace), trace) }

// DropReview deletes one.
func (e *Entry) DropReview(trace *pb.Reviewed) { e.DeleteRow(keptReviewRows + reviewName(trace)) }
