package client

import (
	"cmp"
	"time"

	"github.com/grouplog/grouplog/internal/tablet/device/sqlstore"
	"github.com/grouplog/grouplog/proto/pb"
)

// ProblemKind says what became of an edit that did not simply apply.
type ProblemKind string

// The kinds of problem.
const (
	// Conflict: someone else changed the record. After "overwrote" the edit has applied, and after "kept_server" and "removed"
	// all of it but what is Lost, and after "erased" all but what the operator has erased. After "deleted", "moved" and "changed" none of its call has.
	Conflict ProblemKind = "conflict"
	// Rejected: the edit did not apply, nor did the rest of its call. Code says why, such as "precondition_failed" or "forbidden".
	// "aborted" means that another edit of the call failed, or an earlier one that it depends on.
	Rejected ProblemKind = "rejected"
	// Parked: the edit may have been saved or not, and only the app can tell. The store is a restored or cloned copy, or was damaged.
	// With "author_unknown" it was not sent, and only the app can tell whose it is.
	Parked ProblemKind = "parked"
)

// Problem is an edit that needs the app's attention. It stays in the store until it is resolved.
type Problem struct {
	ID        int64       `json:"id"`
	Kind      ProblemKind `json:"kind"`
	Code      string      `json:"code"`
	Message   string      `json:"message,omitempty"`
	Time      time.Time   `json:"time"` // when the device learned of it
	Call      int64       `json:"call"` // the same for the edits of one call to one region
	Author    string      `json:"author,omitempty"`
	Edit      Edit        `json:"edit"`
	Lost      Fields      `json:"lost,omitempty"`       // of a conflict: the values that lost, whoever's they were
	LostPlace *string     `json:"lost_place,omitempty"` // likewise, if a place lost
	MovedTo   string      `json:"moved_to,omitempty"`   // the region that the record went to
}

// Problems lists the unresolved problems, oldest first.
func (c *Client) Problems() ([]Problem, error) {
	var stored []sqlstore.Problem
	err := c.read(func(o *opening) (err error) {
		stored, err = o.store.ShownProblems()
		return err
	})
	problems := make([]Problem, len(stored))
	for i, p := range stored {
		conflict, rejection := p.Outcome.Conflict, p.Outcome.Rejection
		problems[i] = Problem{
			ID: p.Number, Kind: Rejected, Code: cmp.Or(rejection.GetCode(), conflict.GetCode()), Message: rejection.GetMessage(), Time: p.Time,
			Call: p.Call, Author: p.Author, Edit: decodeEdit(p.Edit), Lost: decodeFields(conflict.GetLost()), MovedTo: conflict.GetMovedTo(),
		}
		if p.Edit.Op == pb.Edit_DELETE {
			problems[i].MovedTo = cmp.Or(problems[i].MovedTo, p.Edit.MovedTo)
		}
		if p.Parked {
			problems[i].Kind = Parked
		} else if conflict != nil {
			problems[i].Kind, problems[i].LostPlace = Conflict, conflict.LostPlace
		}
	}
	return problems, err
}

// Resolve dismisses a problem, and in the same transaction applies any edits that put it right. That may be its own Edit again,
// but only if none of that has applied: see Conflict. A put in place of a failed one leaves alone the fields that neither has changed.
func (c *Client) Resolve(id int64, edits ...Edit) error { return c.ResolveAll([]int64{id}, edits...) }

// ResolveAll is Resolve for several problems, such as those of one call.
func (c *Client) ResolveAll(ids []int64, edits ...Edit) error {
	return c.apply(sqlstore.Ticket{}, edits, ids...)
}
