package office

import (
	"cmp"
	"context"
	"slices"

	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// Sides is a conflict with all that it takes to resolve it.
type Sides struct {
	Conflict
	Current *Record `json:"current,omitzero"` // the record now, if there is one
	// These go by field. The empty name stands for the place, or for the whole record if the conflict names no field.
	// A writer is left out if the log no longer tells who it was.
	LostWriters    map[string]Writer `json:"lost_writers"`
	CurrentWriters map[string]Writer `json:"current_writers"`
}

// openConflict returns the conflict in the path, if the token may read it.
func (s *Server) openConflict(ctx context.Context, r *request) (conflictName, *pb.Conflict, error) {
	id, ok := store.ParseConflictID(r.PathValue("id"))
	name := conflictName{r.PathValue("region"), id}
	if err := checkName("region", name.Region); err != nil {
		return name, nil, err
	}
	if !ok {
		return name, nil, errNoConflict
	}
	c, err := s.conflict(ctx, s.router.ShardOf(name.Region), name)
	if err == nil && (c == nil || !r.grant.CanRead(name.Region, c.Type)) {
		err = errNoConflict
	}
	return name, c, err
}

func (s *Server) getConflict(ctx context.Context, r *request) (any, error) {
	name, _, err := s.openConflict(ctx, r)
	if err != nil {
		return nil, err
	}
	return s.sides(ctx, s.router.ShardOf(name.Region), name)
}

func sidesOn(shard *store.Shard, name conflictName) (Sides, error) {
	c, err := shard.Conflict(name.Region, name.ID)
	if c == nil {
		return Sides{}, cmp.Or(err, error(errNoConflict))
	}
	table := record.Table{Region: name.Region, Type: c.Type}
	current, _, err := shard.Get(table, c.Record)
	if err != nil {
		return Sides{}, err
	}
	sides := Sides{Conflict: conflictOf(name.Region, c), LostWriters: map[string]Writer{}}
	search := writerSearch{shard: shard, table: table, key: record.MakeKey(current.Key.Place(), c.Record), anywhere: !current.Exists()}
	if current.Exists() {
		sides.Current = new(recordOf(current))
	}
	var names []string
	for _, f := range c.Lost {
		names = append(names, f.Name)
	}
	if c.LostPlace != nil {
		names = append(names, "")
	}
	if c.Code == record.ConflictOverwrote {
		earlier := search
		if c.LostPlace != nil {
			earlier.key = record.MakeKey(*c.LostPlace, c.Record)
		}
		sides.LostWriters, err = earlier.lastWriters(names, name.ID.Position-1)
	} else {
		for _, field := range append(slices.Clip(names), "") {
			sides.LostWriters[field] = Writer{sides.Writer, sides.Author, sides.Time}
		}
	}
	if err != nil {
		return Sides{}, err
	}
	if !current.Exists() {
		names = nil
	}
	sides.CurrentWriters, err = search.lastWriters(names, shard.Counters().Position)
	return sides, err
}

// What a resolution keeps.
const (
	KeepCurrent = "current"
	KeepLost    = "lost"
)

// Resolution ends a conflict. It has either Keep, or content to patch the record with.
type Resolution struct {
	Keep string `json:"keep,omitzero"`
	Content
	RequireHash *Hash `json:"require_hash,omitzero"` // of the record as the resolver saw it
}

// resolveConflict edits the record and drops the conflict in one commit. Of two resolutions, only the first does either.
func (s *Server) resolveConflict(ctx context.Context, r *request) (any, error) {
	var resolution Resolution
	if err := r.decode(&resolution); err != nil {
		return nil, err
	}
	fields, err := resolution.fields()
	if err != nil {
		return nil, err
	}
	if keep := resolution.Keep; (keep == "") == (len(fields) == 0) || keep != "" && keep != KeepCurrent && keep != KeepLost {
		return nil, wire.Refuse(wire.CodeMalformed, `give either "keep", as %q or %q, or the "fields" to set`, KeepCurrent, KeepLost)
	}
	name, c, err := s.openConflict(ctx, r)
	if err != nil {
		return nil, err
	}
	if !r.grant.CanWrite(name.Region, c.Type) {
		return nil, wire.Refuse(wire.CodeForbidden, "the token may not write %s/%s", name.Region, c.Type)
	}
	u := upload{Region: name.Region}
	if resolution.Keep != KeepCurrent {
		edit := &pb.Edit{Op: pb.Edit_PATCH, Type: c.Type, Id: c.Record, Fields: fields}
		if resolution.Keep == KeepLost {
			edit = lostEdit(c)
		}
		edit.RequireHash = (*uint64)(resolution.RequireHash)
		if err := u.Edits.add(edit); err != nil {
			return nil, err
		}
	}
	w, err := r.prepare(u, "")
	if err != nil {
		return nil, err
	}
	w.Resolves, w.Shown, w.NeedsRecord = &name.ID, resolution.RequireHash, u.Edits.count > 0
	receipt, err := s.commit(ctx, r, w)
	if err != nil {
		return nil, err
	}
	return receipt, receipt.failure()
}

// lostEdit returns the edit that applies a conflict's lost values.
func lostEdit(c *pb.Conflict) *pb.Edit {
	e := &pb.Edit{Op: c.Op, Type: c.Type, Id: c.Record, Place: c.LostPlace}
	// Only some of the edit's values lost, so as a put they would remove the rest.
	if c.Code == record.ConflictOverwrote || c.Code == record.ConflictKeptServer || c.Op == pb.Edit_MOVE {
		e.Op = pb.Edit_PATCH
	}
	for _, f := range c.Lost {
		e.Fields = append(e.Fields, &pb.Field{Name: f.Name, Value: f.Value, Kind: f.Kind})
	}
	return e
}

// checkResolution runs on the leader, in an entry of its own.
func (w write) checkResolution(shard *store.Shard) error {
	region := w.Submission.Upload.Region
	c, err := shard.Conflict(region, *w.Resolves)
	if c == nil {
		return cmp.Or(err, error(errNoConflict))
	}
	current, movedTo, err := shard.Get(record.Table{Region: region, Type: c.Type}, c.Record)
	switch {
	case err != nil:
		return err
	case w.Shown != nil && uint64(*w.Shown) != current.Hash():
		return wire.Refuse(record.CodePrecondition, "the record has changed since it was shown")
	case w.NeedsRecord && !current.Exists(): // the edit would only become another conflict
		return wire.Refuse(wire.CodeImpossible, "%s: put one first, or keep %q", missing(c.Record, movedTo), KeepCurrent)
	}
	return nil
}
