package office

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/flat"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// Sides is a conflict with all that it takes to resolve it.
type Sides struct {
	Conflict
	Current *Record `json:"current,omitzero"` // the record now, if there is one
	// CurrentRegion is set if the record has moved. Current is then left out unless the token may read it there.
	CurrentRegion string `json:"current_region,omitzero"`
	// These go by field. The empty name stands for the place, or for the whole record if the conflict names no field.
	// A writer is left out if the log no longer tells who it was.
	LostWriters    map[string]Writer `json:"lost_writers"`
	CurrentWriters map[string]Writer `json:"current_writers"`
}

func (s Sides) size() int { return s.Lost.size() + cmp.Or(s.Current, &Record{}).size() }

// openConflict returns the conflict in the path, if the token may read it.
func (s *Server) openConflict(ctx context.Context, r *request) (conflictName, *pb.Conflict, error) {
	id, ok := store.ParseConflictID(r.PathValue("id"))
	name := conflictName{r.pathName("region"), id}
	if err := checkName("region", name.Region); err != nil {
		return name, nil, err
	}
	if !ok {
		return name, nil, errNoConflict
	}
	c, err := s.conflict(ctx, r, s.router.ShardOf(name.Region), name)
	if err == nil && (c == nil || !r.grant.CanRead(name.Region, c.Type)) {
		err = errNoConflict
	}
	return name, c, err
}

func (s *Server) getConflict(ctx context.Context, r *request) (any, error) {
	name, c, err := s.openConflict(ctx, r)
	if err != nil {
		return nil, err
	}
	return s.wholeSides(ctx, r, name, c)
}

func (s *Server) wholeSides(ctx context.Context, r *request, name conflictName, c *pb.Conflict) (Sides, error) {
	sides, err := s.sidesOf(ctx, r, name, c)
	if err != nil || len(c.Dropped) == 0 {
		return sides, err
	}
	c, err = nameDropped(c, sides.Current)
	sides.Conflict = conflictOf(name.Region, c)
	return sides, err
}

// nameDropped adds to a conflict's lost values the fields that its imported row has dropped, as far as the record, which may be nil, has them.
// The row's region had only hashes of their names.
func nameDropped(c *pb.Conflict, current *Record) (*pb.Conflict, error) {
	fields, err := cmp.Or(current, &Record{}).fields()
	c = proto.CloneOf(c)
	for _, f := range fields {
		if slices.Contains(c.Dropped, flat.NameMark([]byte(f.Name))) {
			c.Lost = append(c.Lost, &pb.Field{Name: f.Name, Kind: pb.Field_ABSENT})
		}
	}
	slices.SortFunc(c.Lost, func(a, b *pb.Field) int { return cmp.Compare(a.Name, b.Name) })
	return c, err
}

// sidesOf follows the conflict's record if that has moved.
func (s *Server) sidesOf(ctx context.Context, r *request, name conflictName, c *pb.Conflict) (Sides, error) {
	sides, err := s.sides(ctx, r, s.router.ShardOf(name.Region), name)
	if err != nil || sides.CurrentRegion == "" {
		return sides, err
	}
	found, err := s.holderOf(ctx, name, c, sides.CurrentRegion)
	switch holder := found.GetRegion(); {
	case err != nil:
		return Sides{}, err
	case holder == "":
		sides.CurrentRegion = ""
	case r.grant.CanRead(holder, c.Type):
		there, err := s.currentSide(ctx, r, s.router.ShardOf(holder), sideQuery{record.Table{Region: holder, Type: c.Type}, c.Record, lostNames(c)})
		sides.Current, sides.CurrentRegion, sides.CurrentWriters = there.Current, cmp.Or(there.CurrentRegion, holder), there.CurrentWriters
		return sides, err
	}
	return sides, nil
}

// holderOf follows a conflict's record from where the conflict says that it went. The id's redirect may be another record's by now.
func (s *Server) holderOf(ctx context.Context, name conflictName, c *pb.Conflict, redirect string) (*pb.LocateCall, error) {
	return s.router.Holder(ctx, record.Table{Region: name.Region, Type: c.Type}, c.Record, cmp.Or(c.MovedTo, redirect))
}

// movedRecordOf returns where a conflict's record is, if that is in another region.
func (s *Server) movedRecordOf(ctx context.Context, name conflictName, c *pb.Conflict) (*pb.LocateCall, error) {
	table := record.Table{Region: name.Region, Type: c.Type}
	redirect, err := s.redirect(ctx, s.router.ShardOf(name.Region), recordQuery{Table: table, ID: c.Record})
	if err != nil || redirect == "" {
		return nil, err
	}
	return s.holderOf(ctx, name, c, redirect)
}

func redirectOn(shard *store.Shard, q recordQuery) (string, error) {
	where, err := shard.Locate(q.Table, q.ID)
	return where.MovedTo, err
}

// lostNames returns the fields that a conflict is about. The empty name stands for the place.
func lostNames(c *pb.Conflict) (names []string) {
	for _, f := range c.Lost {
		names = append(names, f.Name)
	}
	if c.LostPlace != nil {
		names = append(names, "")
	}
	return names
}

type sideQuery struct {
	Table record.Table
	ID    string
	Names []string
}

// currentSideOn returns Sides with only what tells of the record as it is now.
func currentSideOn(shard *store.Shard, q sideQuery) (Sides, error) {
	current, movedTo, err := shard.Get(q.Table, q.ID)
	sides := Sides{CurrentRegion: movedTo, CurrentWriters: map[string]Writer{}}
	if err != nil || movedTo != "" {
		return sides, err
	}
	if current.Exists() {
		sides.Current = new(recordOf(current))
	} else {
		q.Names = nil
	}
	sides.CurrentWriters, err = searchFor(shard, q, sides.Current).lastWriters(q.Names, shard.Counters().Position)
	return sides, err
}

func searchFor(shard *store.Shard, q sideQuery, current *Record) writerSearch {
	if current == nil {
		return writerSearch{shard: shard, table: q.Table, key: record.MakeKey("", q.ID), anywhere: true}
	}
	return writerSearch{shard: shard, table: q.Table, key: record.MakeKey(current.Place, q.ID)}
}

func sidesOn(shard *store.Shard, name conflictName) (Sides, error) {
	c, err := shard.Conflict(name.Region, name.ID)
	if c == nil {
		return Sides{}, cmp.Or(err, error(errNoConflict))
	}
	q := sideQuery{record.Table{Region: name.Region, Type: c.Type}, c.Record, lostNames(c)}
	sides, err := currentSideOn(shard, q)
	if err != nil {
		return Sides{}, err
	}
	stranger, err := metByStranger(shard, name, c)
	if err != nil {
		return Sides{}, err
	}
	if stranger {
		sides = Sides{CurrentWriters: map[string]Writer{}}
	}
	sides.Conflict, sides.LostWriters = conflictOf(name.Region, c), map[string]Writer{}
	if c.Code != record.ConflictOverwrote {
		for _, field := range append(q.Names, "") {
			sides.LostWriters[field] = Writer{sides.Writer, sides.Author, sides.Time}
		}
	} else {
		sides.LostWriters, err = overwritten(shard, name, c, sides.Current)
	}
	return sides, err
}

// overwritten returns who had written the values that a conflict's edit replaced, as far as the history tells. current may be nil.
func overwritten(shard *store.Shard, name conflictName, c *pb.Conflict, current *Record) (map[string]Writer, error) {
	q := sideQuery{record.Table{Region: name.Region, Type: c.Type}, c.Record, lostNames(c)}
	earlier := searchFor(shard, q, current)
	if c.LostPlace != nil {
		earlier.key = record.MakeKey(*c.LostPlace, c.Record)
	}
	return earlier.lastWriters(q.Names, name.ID.Position-1)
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

// resolveConflict edits the record and drops the conflict, both or neither. Of two resolutions, only the first does.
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
	if resolution.Keep == KeepCurrent && resolution.RequireHash != nil {
		// The leader cannot see a record that has moved. Nothing is edited, so it is enough that it is unchanged now.
		shown, err := s.sidesOf(ctx, r, name, c)
		if err != nil {
			return nil, err
		}
		if *resolution.RequireHash != cmp.Or(shown.Current, &Record{}).Hash {
			return nil, errChangedSinceShown
		}
		if shown.CurrentRegion != "" {
			resolution.RequireHash = new(Hash) // it is still not here
		}
	}
	if resolution.Keep == KeepLost && len(c.Dropped) > 0 {
		shown, err := s.sidesOf(ctx, r, name, c)
		if err == nil {
			c, err = nameDropped(c, shown.Current)
		}
		if err != nil {
			return nil, err
		}
	}
	u := upload{Region: name.Region}
	if resolution.Keep != KeepCurrent {
		edit := &pb.Edit{Op: pb.Edit_PATCH, Type: c.Type, Id: c.Record, Fields: fields}
		if resolution.Keep == KeepLost {
			edit = lostEdit(c)
		}
		edit.RequireHash = cmp.Or((*uint64)(resolution.RequireHash), edit.RequireHash)
		if err := u.Edits.add(edit); err != nil {
			return nil, err
		}
	}
	w, err := s.prepareResolution(ctx, r, name, c, u, resolution.RequireHash)
	if err != nil {
		return nil, err
	}
	if resolution.Keep == KeepLost && keepsDeleted(c) {
		w.NeedsRecord = false
	}
	receipt, err := s.commit(ctx, r, w)
	if err != nil {
		return nil, err
	}
	return receipt, receipt.failure()
}

// prepareResolution addresses a resolution's edit, if it has one, to the region that holds the record.
func (s *Server) prepareResolution(ctx context.Context, r *request, name conflictName, c *pb.Conflict, u upload, shown *Hash) (write, error) {
	var holder *pb.LocateCall
	var err error
	if u.Edits.count > 0 {
		holder, err = s.movedRecordOf(ctx, name, c)
	}
	if err != nil {
		return write{}, err
	}
	var distant *distantEdit
	if holder != nil {
		if !r.grant.CanRead(holder.Region, c.Type) || !r.grant.CanWrite(holder.Region, c.Type) {
			return write{}, wire.Refuse(wire.CodeForbidden, "the record has moved to a region that the token may not both read and write")
		}
		u.Region = holder.Region
		there, err := r.prepare(u, "")
		if err != nil {
			return write{}, err
		}
		distant, u = &distantEdit{Submission: there.Submission, Record: holder, Shown: shown}, upload{Region: name.Region}
	}
	w, err := r.prepare(u, "")
	w.Resolves, w.Shown, w.NeedsRecord, w.Distant = &name.ID, shown, u.Edits.count > 0, distant
	return w, err
}

// lostEdit returns the edit that applies a conflict's lost values.
func lostEdit(c *pb.Conflict) *pb.Edit {
	e := &pb.Edit{Op: c.Op, Type: c.Type, Id: c.Record, Place: c.LostPlace, Repeats: c.EditId}
	// A put would remove the fields that the conflict does not name, which is right only if its writer meant to replace this record.
	merges := c.Op == pb.Edit_PUT && !c.Replaces && c.Code != record.ConflictChanged
	adds := (c.Op == pb.Edit_ADD || c.Op == pb.Edit_APPEND) && len(c.Lost) > 0
	if merges || c.Code == record.ConflictOverwrote || c.Code == record.ConflictKeptServer && !adds || c.Op == pb.Edit_MOVE {
		e.Op = pb.Edit_PATCH
	}
	if keepsDeleted(c) {
		e.Op, e.RequireHash = pb.Edit_PUT, new(uint64(0)) // a record that has the id now is another
	}
	for _, f := range c.Lost {
		e.Fields = append(e.Fields, &pb.Field{Name: f.Name, Value: f.Value, Kind: f.Kind})
	}
	return e
}

// keepsDeleted reports whether what lost is a whole record, which a tablet of 0.1.0 deleted unseen. Such conflicts may still be stored.
func keepsDeleted(c *pb.Conflict) bool {
	return c.Op == pb.Edit_DELETE && c.Code == record.ConflictOverwrote
}

var (
	errChangedSinceShown = wire.Refuse(record.CodePrecondition, "the record has changed since it was shown")
	errGoneMeanwhile     = wire.Refuse(wire.CodeImpossible, "the record has just been moved or deleted: look at the conflict again")
)

// checkResolution runs on the leader, in an entry of its own.
func (w write) checkResolution(shard *store.Shard) error {
	name := conflictName{w.Submission.Upload.Region, *w.Resolves}
	c, err := unclaimedConflict(shard, name)
	if err != nil {
		return err
	}
	stranger, err := metByStranger(shard, name, c)
	if err != nil {
		return err
	}
	current, movedTo, err := shard.Get(record.Table{Region: name.Region, Type: c.Type}, c.Record)
	if stranger {
		current = record.Record{} // as it is shown
	}
	switch {
	case err != nil:
		return err
	case w.NeedsRecord && stranger:
		return errStranger
	case w.NeedsRecord && movedTo != "":
		return wire.Refuse(wire.CodeImpossible, "%s: try again, or edit it there and keep %q", missing(c.Record, movedTo), KeepCurrent)
	case w.Shown != nil && uint64(*w.Shown) != current.Hash():
		return errChangedSinceShown
	case w.NeedsRecord && !current.Exists(): // the edit would only become another conflict
		return wire.Refuse(wire.CodeImpossible, "%s: put one first, or keep %q", missing(c.Record, movedTo), KeepCurrent)
	}
	return nil
}
