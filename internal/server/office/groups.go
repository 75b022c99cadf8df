package office

import (
	"cmp"
	"context"
	"errors"
	"math"
	"sort"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
)

// maxGroupBytes bounds a group's records or updates in one reply, uncompressed.
const maxGroupBytes = 16 << 20

// Group is a group's newest state.
type Group struct {
	Group    record.GroupID   `json:"group"`
	Low      string           `json:"low"`
	High     string           `json:"high"`
	Version  record.Version   `json:"version"`
	Digest   Hash             `json:"digest"`
	Count    uint64           `json:"count"`             // of records
	Children []record.GroupID `json:"children,omitzero"` // once it has been split or merged
}

func groupOf(g *store.Group) Group {
	return Group{g.ID, boundText(g.Range.Low), boundText(g.Range.High), g.Version, Hash(g.Digest), g.Records, g.Children}
}

// boundText returns the least text that is not below a boundary, or "" if there is none. The edge of a need may not be UTF-8, which JSON
// cannot carry. Every key is, so the two divide the keys alike.
func boundText(bound record.Key) string {
	text := string(bound)
	for at, r := range text {
		if r != utf8.RuneError || strings.HasPrefix(text[at:], string(utf8.RuneError)) {
			continue
		}
		for {
			// UTF-8 sorts as its runes do. The search passes over the surrogates, which have no encoding.
			const firstSurrogate, surrogates = 0xD800, 0x800
			runeAt := func(n int) string {
				if n >= firstSurrogate {
					n += surrogates
				}
				return string(rune(n))
			}
			const runes = unicode.MaxRune + 1 - surrogates
			if n := sort.Search(runes, func(n int) bool { return runeAt(n) > text[at:] }); n < runes {
				return text[:at] + runeAt(n)
			} else if at == 0 {
				return ""
			}
			_, size := utf8.DecodeLastRuneInString(text[:at])
			at -= size
		}
	}
	return text
}

// Groups is a table's live groups, in key order.
type Groups struct {
	Epoch    uint64          `json:"epoch"`
	Position record.Position `json:"position"`
	Groups   []Group         `json:"groups"`
}

func (s *Server) listGroups(ctx context.Context, r *request) (any, error) {
	t, err := r.readableTable()
	if err != nil {
		return nil, err
	}
	return s.groups(ctx, s.router.ShardOf(t.Region), t)
}

func (s *Server) groupsOn(shard *store.Shard, name record.Table) (Groups, error) {
	t, position, err := shard.Table(name)
	if err != nil {
		return Groups{}, err
	}
	list := Groups{Epoch: s.epoch(), Position: position}
	for _, g := range t.Live(record.Range{}) {
		list.Groups = append(list.Groups, groupOf(g))
	}
	return list, nil
}

// Catchup brings a copy of a group to its newest version. It has either Snapshot or Log.
type Catchup struct {
	Epoch    uint64          `json:"epoch"`
	Position record.Position `json:"position"`
	Group
	Snapshot []Record  `json:"snapshot,omitzero"`
	Log      []Version `json:"log,omitzero"`
}

// Version is one upload's effect on a group.
type Version struct {
	Version record.Version `json:"version"`
	Updates []Update       `json:"updates"`
}

type groupQuery struct {
	Table record.Table
	Group record.GroupID
	From  *record.Version
}

func (s *Server) readGroup(ctx context.Context, r *request) (any, error) {
	t, tableErr := r.readableTable()
	from, fromErr := r.number("from", 0, 0, math.MaxUint64)
	epoch, epochErr := r.number("epoch", s.epoch(), 1, math.MaxUint64)
	if err := cmp.Or(tableErr, fromErr, epochErr); err != nil {
		return nil, err
	}
	if epoch != s.epoch() {
		return nil, s.epochChanged()
	}
	group, _ := strconv.ParseUint(r.PathValue("group"), 10, 64) // there is no group 0
	q := groupQuery{Table: t, Group: record.GroupID(group)}
	if r.query.Has("from") {
		q.From = new(record.Version(from))
	}
	return s.group(ctx, s.router.ShardOf(t.Region), q)
}

func (s *Server) epochChanged() error {
	return &wire.Refusal{Code: wire.CodeEpochChanged, Message: "the cluster was restored from a backup or may have forked, and its history starts afresh", Epoch: s.epoch()}
}

func (s *Server) groupOn(shard *store.Shard, q groupQuery) (Catchup, error) {
	if err := shard.CheckTrims(); err != nil {
		return Catchup{}, err
	}
	t, position, err := shard.Table(q.Table)
	if err != nil {
		return Catchup{}, err
	}
	g := t.Group(q.Group)
	if g == nil {
		return Catchup{}, wire.Refuse(wire.CodeNotFound, "%s has no such group", q.Table)
	}
	reply := Catchup{Epoch: s.epoch(), Position: position, Group: groupOf(g)}
	if q.From != nil && (*q.From > g.Version || *q.From < g.Start) {
		return reply, wire.Refuse(wire.CodeCursorAhead, "group %d has had the versions from %d to %d", g.ID, g.Start, g.Version)
	}
	if q.From != nil && *q.From >= min(g.Trimmed(), g.Version) { // older log may still be there, for tablets that resume
		reply.Log, err = readLog(shard, t, g, *q.From)
		if !errors.Is(err, store.ErrGone) && !errors.Is(err, store.ErrLogTooLong) {
			return reply, err
		}
	}
	if g.Closed() {
		return reply, wire.Refuse(wire.CodeCursorExpired, "group %d has been replaced: list the table's groups, and read those", g.ID)
	}
	if g.RawBytes > maxGroupBytes {
		return reply, wire.Refuse(wire.CodeTooLarge, "group %d holds %d bytes, and one JSON reply at most %d: split it, or list its records by pages", g.ID, g.RawBytes, maxGroupBytes)
	}
	reply.Log, reply.Snapshot = nil, []Record{}
	err = shard.Scan(t, g, g.Range, func(r record.Record) error {
		reply.Snapshot = append(reply.Snapshot, recordOf(r))
		return nil
	})
	return reply, err
}

func readLog(shard *store.Shard, t *store.Table, g *store.Group, from record.Version) ([]Version, error) {
	log, size := []Version{}, 0
	err := shard.Versions(t, g, from, g.Version, func(updates []record.Update) error {
		v := Version{Version: from + record.Version(len(log)) + 1}
		for _, u := range updates {
			v.Updates, size = append(v.Updates, updateOf(u)), size+updateSize(u)
		}
		log = append(log, v)
		if size > maxGroupBytes {
			return store.ErrLogTooLong
		}
		return nil
	})
	return log, err
}

// updateSize estimates an update's JSON.
func updateSize(u record.Update) int { return 64 + len(u.ID) + len(u.Key) + len(u.Body) }
