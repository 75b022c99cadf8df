package office

import (
	"bytes"
	"io"
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// Records do not say who wrote them, so the two sides of a conflict are looked up in the history, newest first, within these bounds.
const (
	searchedCommits = 300_000
	searchedBytes   = 64 << 20
	searchWindow    = 512 // positions that are read at a time
)

// Writer says who made a change.
type Writer struct {
	Device string    `json:"writer"`
	Author string    `json:"author"`
	Time   time.Time `json:"time"`
}

// writerSearch finds who last wrote some fields of one record. The empty name stands for its place.
type writerSearch struct {
	shard    *store.Shard
	table    record.Table
	key      record.Key
	anywhere bool // the key's place says nothing of where the record was
}

// lastWriters returns the writers that gave the fields the values which they had at a position, as far as the history tells.
// With no names, it returns the record's last writer under the empty name.
func (s writerSearch) lastWriters(names []string, position record.Position) (map[string]Writer, error) {
	writers := map[string]Writer{}
	// A put holds every field, so its writer counts only if the field had another value before.
	values, open := map[string]record.Field{}, slices.Clone(names)
	whole, err := s.eachChange(position, func(u record.Update, w Writer, note *pb.History_Record) error {
		if len(names) == 0 {
			writers[""] = w
		}
		open = slices.DeleteFunc(open, func(name string) (settled bool) {
			value, written := writtenBy(u, name)
			later, found := values[name]
			switch {
			case !written:
				return false
			case found && value.Kind == pb.Field_APPENDED && bytes.HasSuffix(later.Value, value.Value[1:]):
				delete(writers, name) // the put may only have repeated the list
			case found && !record.SameValue(value, later):
			case note.GetMovedFrom() != "":
				delete(writers, name) // the value came with the record
			default:
				writers[name], values[name] = w, value
				return u.Op != record.Put || note.GetCreated()
			}
			return true
		})
		if len(open) == 0 {
			return io.EOF
		}
		return nil
	})
	if err == io.EOF {
		err = nil
	}
	if !whole { // the oldest put that was found need not be the one that created the record
		for _, name := range open {
			delete(writers, name)
		}
	}
	return writers, err
}

func writtenBy(u record.Update, name string) (value record.Field, written bool) {
	if name == "" && u.Op == record.Put {
		return record.Field{Kind: pb.Field_BYTES, Value: []byte(u.Key.Place())}, true
	}
	value = u.Body.Get(name)
	return value, u.Op != record.Patch || value.Name != nil
}

// eachChange visits the record's changes up to a position, newest first, each with its note if it has one.
// whole says that it has gone back to the start of the shard's history.
func (s writerSearch) eachChange(position record.Position, visit func(record.Update, Writer, *pb.History_Record) error) (whole bool, _ error) {
	t, _, err := s.shard.Table(s.table)
	if err != nil {
		return false, err
	}
	counters, read := s.shard.Counters(), 0
	// The record's earlier places are in the groups that its puts took it from.
	places := []record.Range{{Low: s.key, High: s.key + "\x00"}}
	mayHold := func(id record.GroupID) bool {
		g := t.Group(id)
		return g != nil && (s.anywhere || slices.ContainsFunc(places, g.Range.Overlaps))
	}
	// An entry is listed under its last position, which may be above the one wanted.
	through := min(position+wire.MaxUploadEdits, counters.Position)
	// Moves and creates leave gaps in the positions, which cost nothing of the search.
	for searched := 0; searched < searchedCommits+wire.MaxUploadEdits && read < searchedBytes; {
		through, err = s.shard.LastEntry(through)
		if err != nil {
			return false, err
		}
		if through <= counters.Horizon {
			break
		}
		after := max(through-min(through, searchWindow), counters.Horizon)
		calls, all, err := s.callsBetween(after, through)
		if err != nil {
			return false, err
		}
		searched += max(all, 1)
		for _, call := range slices.Backward(calls) {
			if call.position > position || !slices.ContainsFunc(call.listed.Groups, func(id uint64) bool { return mayHold(record.GroupID(id)) }) {
				continue
			}
			updates, err := netUpdates(s.shard, s.table.Region, call.listed)
			if err != nil {
				return false, err
			}
			for _, u := range updates {
				read += u.Size()
				if u.ID != s.key.ID() {
					continue
				}
				if err := visit(u, call.Writer, call.note); err != nil {
					return false, err
				}
				for _, id := range call.listed.Groups {
					if g := t.Group(record.GroupID(id)); g != nil && u.Op == record.Put && !mayHold(record.GroupID(id)) {
						places = append(places, g.Range)
					}
				}
			}
		}
		through = after
	}
	return through == 0 && s.shard.Counters().Horizon == 0, nil
}

// tableCall is a call that changed the table.
type tableCall struct {
	Writer
	position record.Position
	listed   *pb.History_Table
	note     *pb.History_Record // of the record that is searched for
}

// callsBetween also counts the calls of all tables.
func (s writerSearch) callsBetween(after, through record.Position) (calls []tableCall, all int, err error) {
	err = s.shard.History(after, through, func(_ record.Position, h *pb.History) error {
		for _, c := range h.Changes {
			all += max(len(c.MadeMs), 1)
		}
		h.Changes = slices.DeleteFunc(h.Changes, func(c *pb.History_Change) bool { return c.Region != s.table.Region })
		for call := range store.Calls(h) {
			var note *pb.History_Record
			for _, n := range call.Records {
				if n.Type == s.table.Type && n.Id == s.key.ID() {
					note = n
				}
			}
			for _, listed := range call.Tables {
				if listed.Type == s.table.Type {
					calls = append(calls, tableCall{Writer{call.Device, call.Author, time.UnixMilli(h.TimeMs).UTC()}, call.Position, listed, note})
				}
			}
		}
		return nil
	})
	return calls, all, err
}
