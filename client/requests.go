package client

import (
	"io"

	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/sqlstore"
)

// The store turns edits of the types that PostgreSQL owns into requests. This is what they need of the client.

// Commit has Live start a new sync if a verdict has come without the record that its request has created.
func (s signingIn) Commit(c *device.Commit) error {
	if err := s.Store.Commit(c); err != nil || c.Table.Name.Type != request.VerdictType {
		return err
	}
	if awaits, _ := s.AwaitsRecords(); awaits { // the engine's next step meets any failure
		s.o.device.Renew()
	}
	return nil
}

// requestedFile is an Attach to such a record, during its copy.
type requestedFile struct {
	store  *sqlstore.Store
	patch  *sqlstore.LateRequest
	author string
	answer *lateAnswer // that will say who the author is, if one is due
}

func (c *Client) attachByRequest(ticket sqlstore.Ticket, r requestedFile, ref Ref, field, name string, content io.Reader) (File, error) {
	defer r.store.EndLateRequest(r.patch)
	owner := r.author
	if owner == sqlstore.Undecided {
		owner = ""
	}
	file, err := c.copyFile(name, content, owner)
	if err != nil {
		return file, err
	}
	return file, c.asAnswered(r.author, r.answer, func(author string) error {
		return c.applyAs(author, []Edit{Patch(ref, Fields{field: file})}, false, func(o *opening, patch []sqlstore.Edit) error {
			return o.store.CompleteRequest(resultingIn(ticket, file), author, r.patch, patch[0])
		})
	})
}
