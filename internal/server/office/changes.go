package office

import (
	"cmp"
	"context"
	"io"
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/internal/server/route"
	"github.com/grouplog/grouplog/proto/pb"
)

// This file is a replica's part in the feed: it turns a shard's history and logs into changes.

// maxScanned is how many calls one read looks at, shown or not.
const maxScanned = 100_000

type feedQuery struct {
	View    tableScope
	After   record.Position
	Through record.Position // a position that the shard has reached; a replica that has it needs no barrier
	Limit   int
	Bytes   int
	Seen    store.Fingerprint `json:",omitzero"` // at After
	Moves   bool              `json:",omitzero"` // only calls that take a record to another region, or bring one into view, are wanted, with the moves that have begun
}

type shardFeed struct {
	Changes  []FeedChange
	Size     int
	Position record.Position   // reached
	Seen     store.Fingerprint `json:",omitzero"` // there
	More     bool

	pending []pendingChange
}

type shardHead struct {
	store.Counters
	Seen store.Fingerprint `json:",omitzero"` // at Position
}

func headOn(shard *store.Shard, _ struct{}) (head shardHead, err error) {
	head.Counters = shard.Counters()
	head.Seen, err = shard.Fingerprint(head.Position)
	return head, err
}

var errExpired = wire.Refuse(wire.CodeCursorExpired,
	"changes after this cursor have been trimmed: take the cursor %q, export the records, and go on from there; or skip to the cursor %q", FromNow, FromOldest)

func (s *Server) feedOn(ctx context.Context, local *route.Local, q feedQuery) (shardFeed, error) {
	if q.Through == 0 || local.Counters().Position < max(q.Through, q.After) {
		if err := s.catchUp(ctx, local); err != nil {
			return shardFeed{}, err
		}
	}
	shows, err := s.open(q.View)
	if err != nil {
		return shardFeed{}, err
	}
	if q.Moves {
		if err := awaitMoves(ctx, local.Shard, shows); err != nil {
			return shardFeed{}, err
		}
	}
	return readChanges(local.Shard, q, shows, func(through record.Position) error { return s.awaitSettlement(ctx, local, through) })
}

// catchUp returns once a replica has all that was committed before the call.
func (s *Server) catchUp(ctx context.Context, local *route.Local) error {
	ctx, cancel := context.WithTimeout(ctx, route.Timeout)
	defer cancel()
	if err := s.host.Barrier(ctx, replica.ShardID(local.ID())); err != nil {
		return wire.Refuse(wire.CodeUnavailable, "a replica is behind: %v", err)
	}
	return nil
}

// awaitMoves waits for the end of the moves that have begun. Until then their records may be in both regions, and the history does not say so.
func awaitMoves(ctx context.Context, shard *store.Shard, shows func(region, typ string) bool) error {
	ctx, cancel := context.WithTimeout(ctx, route.Timeout)
	defer cancel()
	for through := shard.Counters().Position; ; {
		moves, err := shard.Moves()
		begun := func(m *pb.Move) bool {
			return record.Position(m.Position) <= through && shows(m.Submission.Upload.Region, m.Type)
		}
		if err != nil || !slices.ContainsFunc(moves, begun) {
			return err
		}
		select {
		case <-time.After(pollPeriod / 10):
		case <-ctx.Done():
			return wire.Refuse(wire.CodeUnavailable, "a move to another region has not ended yet")
		}
	}
}

func readChanges(shard *store.Shard, q feedQuery, shows func(region, typ string) bool, awaitSettlement func(record.Position) error) (shardFeed, error) {
	counters := shard.Counters()
	out := shardFeed{Position: counters.Position}
	if err := cmp.Or(q.checkHistory(shard, counters.Position), shard.CheckRedactions()); err != nil {
		return out, err
	}
	scanned, room := 0, cmp.Or(q.Bytes, pageBytes)
	readErr := shard.History(max(q.After, counters.Horizon), counters.Position, func(_ record.Position, h *pb.History) error {
		for call := range store.Calls(h) {
			if call.Position <= q.After {
				continue
			}
			scanned++
			wanted := !q.Moves || slices.ContainsFunc(call.Records, func(r *pb.History_Record) bool {
				return r.MovedTo != "" || r.MovedFrom != "" && !shows(r.MovedFrom, r.Type)
			})
			call.Tables = slices.DeleteFunc(call.Tables, func(t *pb.History_Table) bool { return !wanted || !shows(call.Region, t.Type) })
			if len(call.Tables) > 0 && (len(out.Changes) >= q.Limit || out.Size >= room) || scanned > maxScanned {
				out.Position, out.More = call.Position-1, true
				return io.EOF
			}
			if err := out.add(shard, call, time.UnixMilli(h.TimeMs).UTC()); err != nil {
				return err
			}
		}
		return nil
	})
	if readErr == nil {
		readErr = out.settle(shard, awaitSettlement)
	}
	if readErr == nil {
		out.Seen, readErr = shard.Fingerprint(out.Position)
	}
	// Checked last, since a trim may have removed history while it was being read.
	missed, err := shard.Missed(q.After, shows)
	if err == nil && missed {
		return out, errExpired
	}
	// A replica that was removed or replaced meanwhile may have been read as empty.
	if shard.Counters().Position < counters.Position {
		return out, store.ErrGone
	}
	return out, cmp.Or(readErr, err)
}

// checkHistory refuses a reader that has seen what the shard does not have.
func (q feedQuery) checkHistory(shard *store.Shard, head record.Position) error {
	switch {
	case q.After > head && q.Seen.Known():
		return errForked
	case q.After > head:
		return wire.Refuse(wire.CodeCursorAhead, "the cursor is ahead of this cluster")
	}
	own, err := shard.Fingerprint(q.After)
	if err == nil && own.Contradicts(q.Seen) {
		return errForked
	}
	return err
}

func (f *shardFeed) add(shard *store.Shard, call store.Call, committed time.Time) error {
	for _, table := range call.Tables {
		updates, err := netUpdates(shard, call.Region, table)
		if err != nil {
			return err
		}
		notes := map[string]*pb.History_Record{}
		for _, note := range call.Records {
			if note.Type == table.Type {
				notes[note.Id] = note
			}
		}
		for _, u := range updates {
			note := notes[u.ID]
			f.Changes = append(f.Changes, FeedChange{
				Region: call.Region, Type: table.Type, Update: updateOf(u), AppendedAt: note.GetAppendedAt(),
				MovedTo: note.GetMovedTo(), MovedFrom: note.GetMovedFrom(), Previous: previousOf(note),
				Writer: call.Device, Author: call.Author, Time: committed, Made: plausible(call.Made), Position: call.Position,
			})
			f.number(call, u, note)
			f.Size += updateSize(u) + len(note.GetPrevious())
		}
	}
	return nil
}

// plausible leaves out a tablet's time that JSON cannot spell, which would stop the feed for good.
func plausible(t time.Time) time.Time {
	if t.Year() < 1 || t.Year() > 9999 {
		return time.Time{}
	}
	return t
}

func previousOf(note *pb.History_Record) *Previous {
	if note == nil || note.Previous == nil && !note.Created {
		return nil
	}
	return &Previous{Exists: !note.Created, Place: note.PreviousPlace, Content: contentOf(note.Previous)}
}

// netUpdates returns one update for each record that a call changed in a table. A move between groups is a put, without its delete.
func netUpdates(shard *store.Shard, region string, listed *pb.History_Table) ([]record.Update, error) {
	t, _, err := shard.Table(record.Table{Region: region, Type: listed.Type})
	if err != nil {
		return nil, err
	}
	var all []record.Update
	for i, id := range listed.Groups {
		group := t.Group(record.GroupID(id))
		if group == nil || group.Version < record.Version(listed.Versions[i]) {
			return nil, store.ErrGone // the replica has been removed, or the group trimmed, since the history was read
		}
		err := shard.Versions(t, group, record.Version(listed.Versions[i]-1), record.Version(listed.Versions[i]), func(updates []record.Update) error {
			all = append(all, updates...)
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	if len(listed.Groups) == 1 {
		return all, nil
	}
	put := map[string]bool{}
	for _, u := range all {
		put[u.ID] = put[u.ID] || u.Op == record.Put
	}
	return slices.DeleteFunc(all, func(u record.Update) bool { return u.Op == record.Delete && put[u.ID] }), nil
}
