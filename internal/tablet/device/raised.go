package device

import (
	"maps"
	"math"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// A sync ends with its own edits in the copy. If one is saved after its table has begun to come, as a large one is, only the groups
// of its records go further. The others would bring all that everyone has written meanwhile.

// mostRaisedKeys of a table are kept apart. More would touch most of its groups anyway.
const mostRaisedKeys = 1024

// raised is the positions that some of a table has to reach, beyond the first that the run has learned. It may be nil.
type raised struct {
	all  record.Position
	keys map[record.Key]record.Position
	top  record.Position // the highest of those
}

func (r *raised) highest() record.Position {
	if r == nil {
		return 0
	}
	return r.top
}

func (r *raised) in(keys record.Range) record.Position {
	if r == nil {
		return 0
	}
	position := r.all
	for key, at := range r.keys {
		if at > position && keys.Contains(key) {
			position = at
		}
	}
	return position
}

// raise is for some keys, or for all if there are none.
func raise(tables map[record.Table]*raised, table record.Table, keys []record.Key, position record.Position) {
	r := tables[table]
	if r == nil {
		r = new(raised)
		tables[table] = r
	}
	r.top = max(r.top, position)
	if len(keys) == 0 || len(r.keys)+len(keys) > mostRaisedKeys {
		r.all, r.keys = r.top, nil
		return
	}
	if r.keys == nil {
		r.keys = map[record.Key]record.Position{}
	}
	for _, key := range keys {
		r.keys[key] = max(r.keys[key], position)
	}
}

// editedKeys returns where an upload's records are, and where it puts them. It is nil if the upload may have an effect elsewhere.
func (r *run) editedKeys(u *Upload) (map[record.Table][]record.Key, error) {
	if len(u.MovesTo) > 0 || u.Reoffered || u.StandIn || u.probes != nil || len(u.Edits) == 0 || len(u.Edits) > mostRaisedKeys {
		return nil, nil
	}
	queued, err := r.device.store.Edits(u)
	if err != nil || len(queued) < len(u.Edits) {
		return nil, err
	}
	keys, placed := map[record.Table][]record.Key{}, map[RecordName]bool{}
	for _, q := range queued {
		e := q.Edit
		name := RecordName{record.Table{Region: u.Region, Type: e.Type}, e.Id}
		found, err := r.device.keysOf(name)
		for _, place := range []*string{e.Place, e.SeenPlace} {
			if place != nil {
				found = append(found, record.MakeKey(*place, e.Id))
			}
		}
		if len(found) == 0 && e.Op == pb.Edit_PUT {
			found = append(found, record.MakeKey("", e.Id))
		}
		placed[name] = placed[name] || len(found) > 0
		// No group would show when the table has a record outside the need.
		at := slices.IndexFunc(r.wanted, Need{Table: name.Table}.sameTable)
		outside := func(key record.Key) bool { return at >= 0 && !r.wanted[at].Contains(key) }
		if err != nil || !placed[name] || e.Followed != nil || slices.ContainsFunc(found, outside) {
			return nil, err
		}
		keys[name.Table] = append(keys[name.Table], found...)
	}
	return keys, nil
}

// keysOf returns where the copy has a record, if the store keeps any.
func (d *Device) keysOf(name RecordName) ([]record.Key, error) {
	if store, keeps := d.store.(recordStore); keeps {
		return store.Keys(name)
	}
	return nil, nil
}

// raiseByUploads returns what a request's uploads to a region are about to raise, of the tables that have begun to come.
func (r *run) raiseByUploads(uploads []*Upload) (map[record.Table]*raised, error) {
	if len(r.targets) == 0 {
		return nil, nil
	}
	sending := map[record.Table]*raised{}
	for _, u := range uploads {
		if !u.writes() {
			continue
		}
		keys, err := r.editedKeys(u)
		if err != nil {
			return nil, err
		}
		r.raiseBegun(sending, u.Region, keys, math.MaxUint64)
	}
	return sending, nil
}

// raiseBegun raises these keys, or if there are none the whole region. A table that has yet to begin will be later anyway.
func (r *run) raiseBegun(tables map[record.Table]*raised, region string, keys map[record.Table][]record.Key, position record.Position) {
	for table := range r.targets {
		if table.Region == region && (keys == nil || keys[table] != nil) {
			raise(tables, table, keys[table], position)
		}
	}
}

// raiseTargets is for an upload's receipt, before the store has it.
func (x *reading) raiseTargets(u *Upload, receipt *pb.Receipt) (err error) {
	r := x.run
	var keys map[record.Table][]record.Key
	// Under Live the keys matter only beside a long download, since the other tables follow their heads.
	if (len(r.targets) > 0 || x.beside) && (!r.live || !x.beside || r.downloading != nil) && !metMove(receipt) {
		keys, err = r.editedKeys(u)
	}
	for i, region := range u.regions() {
		position := record.Position(receipt.Position)
		if i > 0 {
			position = record.Position(receipt.TargetPosition)
		}
		if !x.beside {
			r.receipts[region] = max(r.receipts[region], position)
			r.raiseBegun(r.raised, region, keys, position)
			continue
		}
		for _, typ := range u.Types {
			table := record.Table{Region: region, Type: typ}
			r.written[table] = max(r.written[table], position)
			raise(r.raised, table, keys[table], position)
		}
	}
	return err
}

func metMove(receipt *pb.Receipt) bool {
	return slices.ContainsFunc(receipt.Outcomes, func(o *pb.Outcome) bool { return o.Conflict.GetCode() == record.ConflictMoved })
}

// raiseFound is for a table that has arrived with its lowest group at a position. Others may have given its edited records other places.
func (r *run) raiseFound(table record.Table, lowest record.Position) error {
	if r.raised[table].highest() <= lowest {
		delete(r.raised, table)
		return nil
	}
	for key, position := range maps.Clone(r.raised[table].keys) {
		found, err := r.device.keysOf(RecordName{table, key.ID()})
		if err != nil {
			return err
		}
		if others := slices.DeleteFunc(found, func(k record.Key) bool { return k == key }); len(others) > 0 {
			raise(r.raised, table, others, position)
		}
	}
	return nil
}
