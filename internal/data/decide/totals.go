package decide

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// After a restore, a file may bring back a total that includes adds and appends which their tablets have yet to offer again.
// So an imprint notes the epoch in which an import wrote a number or a list, and an add that is offered again says what its writer saw.

// restoredEpoch returns the epoch of a cluster that has been restored, or 0.
func (l *Leader) restoredEpoch() uint64 {
	if l.Epoch == nil || l.Epoch() <= 1 {
		return 0
	}
	return l.Epoch()
}

// mayBeTotal reports whether adds or appends could have made a value.
func mayBeTotal(f record.Field) bool {
	value := bytes.TrimSpace(f.Value)
	if f.Kind != pb.Field_JSON || len(value) == 0 {
		return false
	}
	if value[0] == '[' {
		return len(bytes.TrimSpace(value[1:])) > 1
	}
	number, _ := strconv.ParseFloat(string(value), 64) // anything else gives 0
	return number != 0
}

func offeredAgain(u *Upload, i int) bool {
	op := u.edits[i].Op
	return (op == pb.Edit_ADD || op == pb.Edit_APPEND) && u.rejections[i] == nil &&
		slices.ContainsFunc(u.whole(i).Fields, func(f *pb.Field) bool { return f.Seen != nil })
}

// readTotals finds what imports have written since the restore to the records of the adds that are offered again.
func (b *Batch) readTotals(u *Upload) error {
	u.totals = nil
	epoch := b.leader.restoredEpoch()
	if epoch == 0 {
		return nil
	}
	var ids map[string][]string // by type
	for i, e := range u.edits {
		if offeredAgain(u, i) {
			put(&ids, e.Type, append(ids[e.Type], e.Id))
			u.prepared[i].speculation = nil
		}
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
			p, err := parseImprint(b.newestImprint(imprintName{table, id}, stored), table.Region)
			if err != nil {
				return fmt.Errorf("the last import of %s/%s: %w", table, id, err)
			}
			if p != nil {
				put(&u.totals, recordName{typ, id}, p.totalsOf(epoch))
			}
		}
	}
	return nil
}

func (p *imprint) totalsOf(epoch uint64) record.Totals {
	return func(field string) (uint64, bool) {
		at, found := slices.BinarySearchFunc(p.columns, column{name: xxhash.Sum64String(field)}, byName)
		if !found {
			return 0, false
		}
		return p.columns[at].value, p.columns[at].totalIn == epoch
	}
}
