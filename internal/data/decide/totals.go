package decide

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// After a restore, a file or an office program may bring back a total that includes adds and appends which their tablets have yet to
// offer again. So a record's imprint notes each number or list that they have set, and an add that is offered again says what its writer saw.
// A note outlasts its epoch: the backup that holds it may be restored before the tablet has returned.

// total is a field and the value that it was set to, as fingerprints.
type total struct{ name, value uint64 }

func (l *Leader) restored() bool { return l.Epoch != nil && l.Epoch() > 1 }

// mayBeTotal reports whether adds or appends could have made a value. Adds can be negative, so that includes 0.
func mayBeTotal(f record.Field) bool {
	value := bytes.TrimSpace(f.Value)
	if f.Kind != pb.Field_JSON || len(value) == 0 {
		return false
	}
	if value[0] == '[' {
		return len(bytes.TrimSpace(value[1:])) > 1
	}
	return value[0] == '-' || '0' <= value[0] && value[0] <= '9'
}

func offeredAgain(u *Upload, i int) bool {
	op := u.edits[i].Op
	return (op == pb.Edit_ADD || op == pb.Edit_APPEND) && u.rejections[i] == nil &&
		slices.ContainsFunc(u.whole(i).Fields, func(f *pb.Field) bool { return f.Seen != nil })
}

// setsTotals reports whether an edit is the office's put or patch. A tablet's is held against what it saw, and meets a conflict otherwise.
func setsTotals(u *Upload, i int) bool {
	e, byProgram := u.edits[i], len(u.calls) == 0 && u.SecondVersion && !u.Upload.FirstVersion
	return (e.Op == pb.Edit_PUT || e.Op == pb.Edit_PATCH) && u.rejections[i] == nil && u.step == nil && (u.Office || e.Import != nil || byProgram)
}

// readTotals finds the imprints of the records whose adds are offered again, or whose totals may be set.
func (b *Batch) readTotals(u *Upload) error {
	u.totals, u.noting = nil, nil
	if !b.leader.restored() || !b.leader.Latest() {
		return nil
	}
	var ids map[string][]string // by type
	for i, e := range u.edits {
		switch {
		case offeredAgain(u, i):
			u.prepared[i].speculation = nil
		case setsTotals(u, i):
			put(&u.noting, nameOf(e), nil)
		default:
			continue
		}
		put(&ids, e.Type, append(ids[e.Type], e.Id))
	}
	for typ, ids := range ids {
		table := record.Table{Region: u.Upload.Region, Type: typ}
		slices.Sort(ids)
		ids = slices.Compact(ids)
		stored, err := b.Shard.Imprints(table, ids)
		if err != nil {
			return err
		}
		for _, id := range ids {
			name, newest := recordName{typ, id}, b.newestImprint(imprintName{table, id}, stored)
			p, err := parseImprint(newest, table.Region)
			if err != nil {
				return fmt.Errorf("the last import of %s/%s: %w", table, id, err)
			}
			if p != nil {
				put(&u.totals, name, p.totalOf)
			}
			if _, noted := u.noting[name]; noted {
				u.noting[name] = newest
			}
		}
	}
	return nil
}

// noteTotals notes what the call under way has set. It follows rememberImports, whose imprints it adds to.
func (r *run) noteTotals() {
	for _, t := range r.touched {
		stored, noted := r.u.noting[recordName{t.table.Name.Type, t.now.ID}]
		if !noted {
			continue
		}
		name := imprintName{t.table.Name, t.now.ID}
		last, _ := parseImprint(r.newestImprint(name, map[string][]byte{name.id: stored}), name.table.Region) // readTotals has read it
		p := cmp.Or(last, new(imprint))
		if totals := p.totalsAfter(cellsOf(t.before.Record, t.now.Body, nil)); !slices.Equal(totals, p.totals) {
			p.totals = totals
			r.setImprint(name, p.encode())
		}
	}
}

// totalsAfter returns the notes of a record whose fields have changed from held to given.
func (p *imprint) totalsAfter(cells []cell) (totals []total) {
	for _, c := range cells {
		if !mayBeTotal(c.given) {
			continue
		}
		value, noted := p.totalOf(string(c.given.Name))
		if !c.identical() && !record.SameValue(c.given, c.held) {
			value, noted = c.given.Fingerprint(), true
		}
		if noted {
			totals = append(totals, total{xxhash.Sum64(c.given.Name), value})
		}
	}
	slices.SortFunc(totals, func(a, b total) int { return cmp.Compare(a.name, b.name) })
	return totals
}

// totalOf is a record.Totals.
func (p *imprint) totalOf(field string) (uint64, bool) {
	at, found := slices.BinarySearchFunc(p.totals, xxhash.Sum64String(field), func(t total, name uint64) int { return cmp.Compare(t.name, name) })
	if !found {
		return 0, false
	}
	return p.totals[at].value, true
}
