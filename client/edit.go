package client

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device/sqlstore"
	"github.com/grouplog/grouplog/internal/tablet/device/versions"
	"github.com/grouplog/grouplog/proto/pb"
)

// Op is the kind of an edit.
type Op string

// The kinds of edit.
const (
	OpPut    Op = "put"
	OpPatch  Op = "patch"
	OpDelete Op = "delete"
	OpAdd    Op = "add"
	OpAppend Op = "append"
	OpMove   Op = "move"
)

// ops is in the order of the protocol's numbers.
var ops = []Op{OpPut, OpPatch, OpDelete, OpAdd, OpAppend, OpMove}

// Edit is one change to one record. Build it with Put, Patch, Delete, Add, Append or Move, and pass it to Apply.
type Edit struct {
	Op Op `json:"op"`
	Ref
	Fields    Fields  `json:"fields,omitzero"`
	Place     *string `json:"place,omitempty"`       // nil keeps the record's place
	To        string  `json:"to,omitempty"`          // a move's target region
	Require   Fields  `json:"require,omitzero"`      // values that the record must hold; nil for no condition
	MustBeNew bool    `json:"must_be_new,omitempty"` // there must be no such record
	Overwrite bool    `json:"overwrite,omitempty"`   // a put or a delete applies whatever others have done to the record
	Version   Version `json:"from,omitempty"`        // of the record that it was made from; empty if it names none
}

// Put creates a record, or gives it exactly these fields. Others' changes that the device has not seen merge as with a Patch
// of the fields that it changes. For a record without fields, pass Fields{}: nil is refused.
func Put(ref Ref, fields Fields) Edit { return Edit{Op: OpPut, Ref: ref, Fields: fields} }

// Patch sets some fields. It merges with others' changes to other fields; a change to the same field is a conflict.
func Patch(ref Ref, fields Fields) Edit { return Edit{Op: OpPatch, Ref: ref, Fields: fields} }

// Delete removes a record, unless it has changed since the device last saw it.
func Delete(ref Ref) Edit { return Edit{Op: OpDelete, Ref: ref} }

// Add adds each number to its field, exactly. Others' additions count too.
func Add(ref Ref, numbers Fields) Edit { return Edit{Op: OpAdd, Ref: ref, Fields: numbers} }

// Append appends each value to the list in its field. Others' items stay.
func Append(ref Ref, items Fields) Edit { return Edit{Op: OpAppend, Ref: ref, Fields: items} }

// Move takes a record to another region, with whatever others have done to it. It must be its call's only edit to the record's region.
func Move(ref Ref, region string) Edit { return Edit{Op: OpMove, Ref: ref, To: region} }

// At makes the edit also set the record's place.
func (e Edit) At(place string) Edit {
	e.Place = &place
	return e
}

// From says that the edit was made from this record, as a read returned it. The zero Record says that the read found none.
// The edit then merges with all that has been downloaded since, as if it had been made offline at that read.
// Without From the library allows for every version that the app may have read, which can cause needless conflicts.
func (e Edit) From(r Record) Edit { return e.FromVersion(cmp.Or(r.Version, NoRecord)) }

// FromVersion is From for an app that has kept only the record's version.
func (e Edit) FromVersion(v Version) Edit {
	e.Version = v
	return e
}

// If makes the edit apply only while the record holds these values. Apply refuses a condition without any.
func (e Edit) If(require Fields) Edit {
	e.Require = Fields{}
	maps.Copy(e.Require, require)
	return e
}

// IfNew makes the edit apply only if there is no such record.
func (e Edit) IfNew() Edit {
	e.MustBeNew = true
	return e
}

// Overwriting makes a put or a delete apply whatever others have done to the record. Their changes are lost, with no conflict.
func (e Edit) Overwriting() Edit {
	e.Overwrite = true
	return e
}

// mistake says what is wrong with an edit's shape, if anything. Nil and empty values are most often what a failed look-up leaves.
func (e Edit) mistake() string {
	switch {
	case e.Op == "":
		return "the edit has no operation. That of a store_damaged problem has lost its content, and must be made anew"
	case !slices.Contains(ops, e.Op):
		return fmt.Sprintf("unknown operation %q", e.Op)
	case e.Op == OpPut && e.Fields == nil:
		return "a put needs fields; give an empty set for a record without any"
	case e.Require != nil && len(e.Require) == 0:
		return "the condition names no field"
	case e.Overwrite && e.Op != OpPut && e.Op != OpDelete:
		return "only a put or a delete can overwrite"
	case e.Op != OpMove && e.To != "":
		return "only a move has a target region"
	case (e.Op == OpMove || e.Op == OpDelete) && len(e.Fields) > 0:
		return "a move or a delete has no fields"
	}
	return ""
}

func (e Edit) encode() (sqlstore.Edit, error) {
	if mistake := e.mistake(); mistake != "" {
		return sqlstore.Edit{}, wire.Refuse(record.CodeInvalid, "%s", mistake)
	}
	if e.Op == OpMove && e.To == e.Region {
		e.Op, e.To = OpPatch, ""
	}
	fields, fieldsErr := e.Fields.encode()
	require, requireErr := e.Require.encode()
	edit := &pb.Edit{Op: pb.Edit_Op(slices.Index(ops, e.Op)), Type: e.Type, Id: e.ID, Place: e.Place, MovedTo: e.To, Fields: fields, Require: require}
	if e.MustBeNew {
		edit.RequireHash = new(uint64(0))
	}
	if (e.Op == OpPut || e.Op == OpDelete) && !e.Overwrite {
		edit.SeenHash = new(uint64(0)) // the store fills it in
	}
	return sqlstore.Edit{Region: e.Region, Edit: edit}, errors.Join(fieldsErr, requireErr)
}

func decodeEdit(e sqlstore.Edit) Edit {
	edit := Edit{
		Ref: Ref{e.Region, e.Type, e.Id}, Fields: decodeFields(e.Fields), Place: e.Place,
		Require: decodeFields(e.Require), MustBeNew: e.RequireHash != nil && *e.RequireHash == 0,
	}
	if e.Op >= 0 && int(e.Op) < len(ops) {
		edit.Op = ops[e.Op]
	}
	if edit.Op == OpMove {
		edit.To = e.MovedTo
	}
	if edit.Op == OpPut && edit.Fields == nil {
		edit.Fields = Fields{}
	}
	edit.Overwrite = (edit.Op == OpPut || edit.Op == OpDelete) && e.SeenHash == nil && e.RequireHash == nil
	return edit
}

// Apply queues edits, durably, and shows their effect at once. If one cannot apply to the local record, none is queued.
// The edits of one call to one region all apply on the server, or none does. Their author is the signed-in user.
func (c *Client) Apply(edits ...Edit) error { return c.apply(sqlstore.Ticket{}, edits) }

func (c *Client) apply(ticket sqlstore.Ticket, edits []Edit, dismiss ...int64) error {
	return c.asAuthor(func(author string) error {
		return c.applyAs(author, edits, len(dismiss) > 0, func(o *opening, encoded []sqlstore.Edit) error {
			sources := sqlstore.Sources{}
			for i, e := range edits {
				if e.Version == "" {
					continue
				}
				version, err := versions.Parse(string(e.Version), e.ID)
				if err != nil {
					return fmt.Errorf("%s: %w", e.Ref, err)
				}
				sources[encoded[i].Edit] = version
			}
			return o.store.ApplyWith(ticket, author, encoded, sources, dismiss...)
		})
	})
}

func (c *Client) applyAs(author string, edits []Edit, retried bool, queue func(*opening, []sqlstore.Edit) error) error {
	try := func(o *opening) error {
		encoded := make([]sqlstore.Edit, len(edits))
		for i, e := range edits {
			var err error
			encoded[i], err = e.encode()
			if err != nil {
				return fmt.Errorf("%s: %w", e.Ref, err)
			}
		}
		if err := c.oweFiles(o, author, encoded, retried); err != nil {
			return err
		}
		return queue(o, encoded)
	}
	return c.use(func(o *opening) error {
		err := try(o)
		for errors.Is(err, ErrDiskFull) && !errors.Is(err, ErrUnknown) && o.files.GiveWayToEdits() {
			err = try(o)
		}
		if err == nil && len(edits) > 0 {
			o.device.Edited()
		}
		return err
	})
}

// Move is Apply of one Move to a place.
func (c *Client) Move(ref Ref, region, place string) error {
	return c.Apply(Move(ref, region).At(place))
}
