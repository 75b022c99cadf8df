package office

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/grouplog/grouplog/internal/data/merge"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/replica"
)

const (
	maxFindIDs = 50_000
	// Ids may repeat in thousands of regions. So a search for one ends with this many records, and shards are asked for so many ids at a time.
	enoughRecords, searchedAtOnce = 2, 500_000
)

// Search asks which regions have some ids of a type.
type Search struct {
	Type     string      `json:"type"`
	In       []RegionIDs `json:"in,omitzero"`
	Anywhere []string    `json:"anywhere,omitzero"`
}

// RegionIDs is ids to look for in one region.
type RegionIDs struct {
	Region string   `json:"region"`
	IDs    []string `json:"ids"`
}

// Finds is what a Search has found, in no order.
type Finds struct {
	Found []Find `json:"found"`
}

// Find is an id that a region knows.
type Find struct {
	Region string `json:"region"`
	ID     string `json:"id"`
	State  string `json:"state"` // present, moved or deleted
	// MovedTo is for a record that has moved, and was looked for in this region.
	MovedTo string `json:"moved_to,omitzero"`
	// Moving says that a record which was found anywhere has left since. Another find of its id may be the same record.
	Moving bool `json:"moving,omitzero"`
	// Imported is for a record that was found anywhere and has been imported: here if an import put it here,
	// agreed if its last row only found it here, and elsewhere if that named another region.
	Imported string `json:"imported,omitzero"`
}

type searchQuery struct {
	Type     string
	In       []RegionIDs
	Anywhere []byte // sorted, with zero bytes between them, since every shard has to decode them
	Token    string
	Region   string // if set, the only one that Anywhere means
	Trails   bool   // give the redirects of the ids in Anywhere
}

// shardFind is a Find, with what it takes to settle the moves that a search of Anywhere has met.
type shardFind struct {
	Find
	Redirect bool            `json:",omitzero"` // it is only a step on a trail
	Since    record.Position `json:",omitzero"` // of the shard, before the record was found present
}

func (s *Server) find(ctx context.Context, r *request) (any, error) {
	var search Search
	if err := r.decode(&search); err != nil {
		return nil, err
	}
	if err := checkName("type", search.Type); err != nil {
		return nil, err
	}
	count, byShard := len(search.Anywhere), map[replica.ShardID][]RegionIDs{}
	for _, in := range search.In {
		shard := s.router.ShardOf(in.Region)
		count, byShard[shard] = count+len(in.IDs), append(byShard[shard], in)
	}
	if count > maxFindIDs {
		return nil, wire.Refuse(wire.CodeTooLarge, "a search may name at most %d ids", maxFindIDs)
	}
	for _, id := range search.Anywhere {
		if err := checkName("id", id); err != nil {
			return nil, err
		}
	}
	slices.Sort(search.Anywhere)
	ask := func(ctx context.Context, shard replica.ShardID, anywhere []byte) ([]shardFind, error) {
		if len(anywhere)+len(byShard[shard]) == 0 {
			return nil, nil
		}
		return s.search(ctx, shard, searchQuery{Type: search.Type, In: byShard[shard], Anywhere: anywhere, Token: r.token, Trails: true})
	}
	var all []shardFind
	records := map[string]int{}
	for shards := range slices.Chunk(s.router.Shards(), searchedAtOnce/max(len(search.Anywhere), 1)) {
		search.Anywhere = slices.DeleteFunc(search.Anywhere, func(id string) bool { return records[id] >= enoughRecords })
		found, err := onEach(ctx, shards, ask, []byte(strings.Join(search.Anywhere, "\x00")))
		if err != nil {
			return nil, err
		}
		for _, f := range slices.Concat(found...) {
			if f.State == "present" && len(search.Anywhere) > 0 {
				records[f.ID]++
			}
			all = append(all, f)
		}
	}
	return s.settleFinds(ctx, tableScope{Filter: Filter{Type: search.Type}, Token: r.token}, all)
}

func (s *Server) searchOn(shard *store.Shard, q searchQuery) (all []shardFind, _ error) {
	shows, err := s.open(tableScope{Filter: Filter{Region: q.Region, Type: q.Type}, Token: q.Token})
	if err == nil {
		err = s.router.RequireTombstones(shard)
	}
	if err != nil {
		return nil, err
	}
	for _, in := range q.In {
		if shows(in.Region, q.Type) {
			found, err := findIn(shard, record.Table{Region: in.Region, Type: q.Type}, in.IDs)
			if err != nil {
				return nil, err
			}
			for _, f := range found {
				all = append(all, shardFind{Find: f})
			}
		}
	}
	if len(q.Anywhere) == 0 {
		return all, nil
	}
	tables, err := shard.Tables()
	if err != nil {
		return nil, err
	}
	found, err := findAnywhere(shard, slices.DeleteFunc(tables, func(t record.Table) bool { return !shows(t.Region, t.Type) }), strings.Split(string(q.Anywhere), "\x00"))
	return append(all, slices.DeleteFunc(found, func(f shardFind) bool { return f.Redirect && !q.Trails })...), err
}

func findIn(shard *store.Shard, t record.Table, ids []string) (found []Find, _ error) {
	locations, err := shard.Locations(t, ids)
	if err != nil {
		return nil, err
	}
	var missing []string
	for _, id := range slices.Compact(ids) {
		switch location, known := locations[id]; {
		case location.Exists:
			found = append(found, Find{Region: t.Region, ID: id, State: "present"})
		case known:
			found = append(found, Find{Region: t.Region, ID: id, State: "moved", MovedTo: location.MovedTo})
		default:
			missing = append(missing, id)
		}
	}
	tombstones, err := shard.Tombstones(t, store.HashIDs(missing...))
	if err != nil {
		return nil, err
	}
	// Before release 0.3.0 a delete left no tombstone.
	imprints, err := shard.Imprints(t, missing)
	for _, id := range missing {
		if tombstones[id] != nil || imprints[id] != nil {
			found = append(found, Find{Region: t.Region, ID: id, State: "deleted"})
		}
	}
	return found, err
}

// findAnywhere gives each id's first records in these tables, its first delete, and its redirects.
func findAnywhere(shard *store.Shard, tables []record.Table, ids []string) (found []shardFind, _ error) {
	hashed, records, deleted := store.HashIDs(ids...), map[string]int{}, map[string]bool{}
	since := shard.Counters().Position
	for _, t := range tables {
		locations, err := shard.Locations(t, ids)
		if err != nil {
			return nil, err
		}
		imprints, err := shard.Imprints(t, ids)
		if err != nil {
			return nil, err
		}
		for id, location := range locations {
			if !location.Exists {
				found = append(found, shardFind{Find: Find{Region: t.Region, ID: id, State: "moved", MovedTo: location.MovedTo}, Redirect: true})
			} else if records[id] < enoughRecords {
				records[id]++
				found = append(found, shardFind{Find: Find{Region: t.Region, ID: id, State: "present", Imported: merge.WhereImported(imprints[id], t.Region)}, Since: since})
			}
		}
		remains, err := shard.Tombstones(t, hashed)
		if err != nil {
			return nil, err
		}
		maps.Copy(remains, imprints) // as in findIn
		for id := range remains {
			if _, known := locations[id]; !known && !deleted[id] {
				found, deleted[id] = append(found, shardFind{Find: Find{Region: t.Region, ID: id, State: "deleted"}}), true
			}
		}
	}
	return found, nil
}
