package decide

import (
	"github.com/cespare/xxhash/v2"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// A version 1 client that moves a record and then deletes it sends the delete with the copy, ahead of the departure.
// The departure then finds the record nowhere else, and stands for that delete.

// NotArrived is the rejection of a departure that would lose its record.
var NotArrived = &pb.Error{Code: wire.CodeImpossible, Message: "the record is not in the region that it is said to have moved to, so it stays"}

// Discarded makes a plain delete of a departure, whose device has made this copy and deleted it.
func (u *Upload) Discarded(edit int, c *pb.Copy) { u.prepared[edit].discarded = c }

// discardedAnother reports whether the copy that a departure's device has deleted was not of the record as it is now.
func (u *Upload) discardedAnother(edit int, current record.Record) bool {
	c := u.prepared[edit].discarded
	return c != nil && c.PutHash != xxhash.Sum64(current.Body)
}

// redirect returns the region that a delete's record lives on in, if any.
func (u *Upload) redirect(edit int) string {
	if u.prepared[edit].discarded != nil {
		return ""
	}
	return u.edits[edit].MovedTo
}
