package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/sqlstore"
)

// Attach is AddFile, and a Patch that sets one field of a record to the file.
// It counts as of its call: it keeps that author, follows the record if that is moved during the copy, and gives way to a later
// edit of the field or a delete, unless that is withdrawn or fails.
func (c *Client) Attach(ref Ref, field, name string, content io.Reader) (File, error) {
	return c.attach(sqlstore.Ticket{}, ref, field, name, content)
}

func (c *Client) attach(ticket sqlstore.Ticket, ref Ref, field, name string, content io.Reader) (File, error) {
	var patch sqlstore.Late
	var author string
	var request *requestedFile
	target := device.RecordName{Table: record.Table{Region: ref.Region, Type: ref.Type}, ID: ref.ID}
	err := c.asAuthor(func(user string) error {
		return c.use(func(o *opening) error {
			requested, err := o.store.Requested(ref.Type)
			if requested && err == nil {
				request = &requestedFile{store: o.store, author: user, answer: c.dueAnswer(user)}
				request.patch, err = o.store.BeginLateRequest(target, field)
			}
			if requested || err != nil {
				return err
			}
			patch, err = o.store.BeginLate(user, target, field)
			if err == nil {
				author, err = o.store.LateAuthor(patch)
			}
			return err
		})
	})
	if err != nil {
		return File{}, fmt.Errorf("%s: %w", ref, err)
	}
	if request != nil {
		return c.attachByRequest(ticket, *request, ref, field, name, content)
	}
	file, err := c.copyFile(name, content, author)
	if err == nil {
		err = c.use(func(o *opening) error { return o.complete(ticket, patch, file) })
	}
	if err != nil {
		_ = c.use(func(o *opening) error { return o.store.Abandon(patch) }) // or else the next Open or Resume does
	}
	return file, err
}

func (o *opening) complete(ticket sqlstore.Ticket, patch sqlstore.Late, file File) error {
	value, encodeErr := Fields{"": file}.encode()
	author, err := o.store.LateAuthor(patch)
	if err := errors.Join(encodeErr, err); err != nil {
		return err
	}
	if author != "" { // the app may have said who that is only during the copy
		if err := o.owe(file.Hash, author); err != nil {
			return err
		}
	}
	defer o.device.Edited()
	return o.store.Complete(resultingIn(ticket, file), patch, value[0])
}

func resultingIn(ticket sqlstore.Ticket, file File) sqlstore.Ticket {
	text, _ := json.Marshal(file) // it has only text and numbers
	ticket.Result = string(text)
	return ticket
}
