package client

import (
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/tablet/device/sqlstore"
)

// Call is the edits of one Apply to one region, while they are not saved.
type Call struct {
	ID     int64     `json:"id"`
	Author string    `json:"author,omitempty"` // it is sent only under this user's token; empty until a user is known
	Time   time.Time `json:"time,omitzero"`
	Sent   bool      `json:"sent"` // the server may have it, so it cannot be withdrawn
	Edits  []Edit    `json:"edits"`
}

// Unsaved lists the calls that are not saved yet, oldest first.
func (c *Client) Unsaved() (calls []Call, err error) {
	err = c.read(func(o *opening) error {
		stored, err := o.store.Unsaved()
		calls = make([]Call, len(stored))
		for i, call := range stored {
			calls[i] = Call{ID: call.Number, Author: call.Author, Sent: call.Sent}
			if call.Author == sqlstore.Undecided {
				calls[i].Author = ""
			}
			if call.Time.UnixMilli() != 0 {
				calls[i].Time = call.Time
			}
			for _, e := range call.Edits {
				if o.store.Sight().Shows(call.Author, e) {
					calls[i].Edits = append(calls[i].Edits, decodeEdit(e))
				}
			}
		}
		calls = slices.DeleteFunc(calls, func(call Call) bool { return len(call.Edits) == 0 })
		return err
	})
	return calls, err
}

// Withdraw takes back a call, as if it had never been made, or fails with ErrSent.
// If it created, moved or had a condition on a record, later calls that edit that record become problems.
// An absent user's call that a restore has lost becomes a problem itself.
func (c *Client) Withdraw(call int64) error { return c.withdraw(sqlstore.Ticket{}, call) }

func (c *Client) withdraw(ticket sqlstore.Ticket, call int64) error {
	return c.use(func(o *opening) error {
		return o.device.Withdraw(func() error { return o.store.WithdrawWith(ticket, call) })
	})
}
