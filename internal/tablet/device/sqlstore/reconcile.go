package sqlstore

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/dbfile"
	"github.com/grouplog/grouplog/internal/tablet/device/versions"
	"github.com/grouplog/grouplog/proto/pb"
)

// CodeDamaged is the code of a problem whose edit lay, in whole or in part, on a damaged page.
const CodeDamaged = record.CodeDamaged

// reconcile makes a store consistent again after some of its rows were lost. What the server has is fetched again.
// The queue is kept, and an edit that cannot be sent as it was made becomes a problem.
func (s *Store) reconcile() error {
	repaired, lost, err := dbfile.Losses(s.conn)
	if !repaired || err != nil {
		return s.explain(err)
	}
	err = s.write(durable, func(t *tx) {
		t.script(dbfile.EndRepair)
		t.setting("user", &t.user)
		t.exec("DELETE FROM dictionaries")
		t.exec("DELETE FROM stages")
		t.exec("DELETE FROM staged")
		// If the table of needs was lost, it is rebuilt from the ranges in needed. Their order is lost.
		t.exec("INSERT INTO needs (region, type, low, high) SELECT region, type, nullif(low, x''), nullif(high, x'ff') FROM needed WHERE NOT EXISTS (SELECT 1 FROM needs)")
		t.exec("UPDATE needs SET low = coalesce(low, x''), high = coalesce(high, x'ff') WHERE low IS NOT NULL OR high IS NOT NULL")
		lost = append(lost, t.dropUndecodable("edit_values", "edit", "asked")...)
		lost = append(lost, t.dropUndecodable("problems", "edit")...)
		lost = append(lost, t.dropUndecodable("late", "edit")...)
		lost = append(lost, t.recheckRequests()...)
		t.script("UPDATE edits SET base = NULL; UPDATE late SET base = NULL; DELETE FROM bases") // any may have lost an edit that lay on it
		if slices.ContainsFunc([]string{dbfile.Anything, "groups", "pasts", "dropped", "range_events", "long_removed"}, func(table string) bool { return slices.Contains(lost, table) }) {
			t.noteRange(record.Table{}, record.Range{}, versions.Forgotten)
		}
		if slices.Contains(lost, dbfile.Anything) { // the app may have read more than the store now knows
			t.saveSetting(readsSetting, []byte{})
		}
		t.recheckCopy()
		t.recheckQueue(lost)
		t.reportLoss(lost)
		t.recomputeAll()
		t.reviewAllLate()
	})
	if err == nil {
		s.health.checked = time.Now()
	}
	return err
}

// dropUndecodable deletes the rows whose edits are damaged within sound pages, and returns the table if there were any.
func (t *tx) dropUndecodable(table string, columns ...string) (lost []string) {
	var damaged []int64
	for _, column := range columns {
		for r := range t.rows("SELECT number, " + column + ", tail FROM " + table) {
			if r.ColumnInt(2) != tail || decode(r.ColumnRawBlob(1), new(pb.Edit)) != nil {
				damaged, lost = append(damaged, r.ColumnInt64(0)), []string{table}
			}
		}
	}
	for _, number := range damaged {
		t.exec("DELETE FROM "+table+" WHERE number = ?", number)
	}
	return lost
}

func (t *tx) recheckCopy() {
	needs := t.loadNeeds()
	t.saveNeeded(needs)
	t.overlayState = overlayState{device.CoverageOf(needs), t.recheckGroups()}
}

func (t *tx) recomputeAll() {
	for _, name := range t.names("SELECT region, type, id FROM stored WHERE tangled UNION SELECT region, type, id FROM edits WHERE NOT settled") {
		t.recompute(name)
	}
}

// reportLoss adds a problem that names no record, if work may be gone of which no row is left to say what it was.
func (t *tx) reportLoss(tables []string) {
	has := func(table string) bool { return slices.Contains(tables, table) }
	if has(dbfile.Anything) || has("problems") || has("late") || has("requests") || has("requested") || has("edits") && has("edit_values") {
		why := &pb.Error{Code: CodeDamaged, Message: "the store was damaged, and some of its edits or problems may be gone: check the work since the last sync"}
		t.newVerdicts().addProblem(&editRow{Edit: Edit{Edit: new(pb.Edit)}}, &pb.Outcome{Rejection: why}, true)
	}
}

// forgetGuess marks an edit that has no more than recheckQueue can make up. Taken as it stands, a put would empty its record, whoever had changed it.
func (p *Problem) forgetGuess() {
	if e := p.Edit.Edit; p.Outcome.Rejection.GetCode() == CodeDamaged && proto.Equal(e, &pb.Edit{Op: e.Op, Type: e.Type, Id: e.Id, Repeats: e.Repeats}) {
		e.Op = opLost
	}
}

func (t *tx) names(query string, args ...any) (names []device.RecordName) {
	for r := range t.rows(query, args...) {
		names = append(names, r.name(0))
	}
	return names
}

// recheckGroups marks the groups that have lost records for repair, and deletes the records that have lost their group.
func (t *tx) recheckGroups() func(record.Table) device.Groups {
	held := map[record.Table]device.Groups{}
	for _, table := range t.tables() {
		for i := range table.Groups {
			if g := &table.Groups[i]; t.digest(table.Name, g.Range) != g.Digest {
				g.Repair = true
				t.noteRange(table.Name, g.Range, versions.Forgotten)
				t.saveGroup(table.Name, *g)
				t.exec("DELETE FROM stored WHERE "+inRange+" AND layer = 0 AND "+mayBeZeroed, table.Name, g.Range)
			}
		}
		held[table.Name] = table.Groups
	}
	for _, name := range t.names("SELECT DISTINCT region, type, '' FROM stored") {
		for _, gap := range held[name.Table].Gaps(record.Range{}) {
			t.exec("DELETE FROM stored WHERE "+inRange+" AND layer = 0", name.Table, gap)
		}
	}
	return func(table record.Table) device.Groups { return held[table] }
}

func (t *tx) recheckQueue(lost []string) {
	q := t.loadQueue()
	if q.Writer == 0 {
		q.Writer = device.NewWriter()
	}
	for _, chain := range q.Chains {
		q.Sequence = max(q.Sequence, chain.Last.Sequence)
	}
	q.Sequence = max(q.Sequence, record.Sequence(t.number("SELECT max(number) FROM uploads WHERE number > 0")))
	t.saveSetting("queue", q)

	// A damaged edit becomes a problem with whatever is left of it: the name of its record, or its values.
	v, why := t.newVerdicts(), &pb.Error{Code: CodeDamaged, Message: "the edit or its call lay on a damaged page of the store, and may be incomplete"}
	var broken []int64
	var emptied []*editRow
	for r := range t.rows("SELECT number, call, type, id, op FROM edits WHERE position IS NULL AND number NOT IN (SELECT number FROM edit_values)") {
		broken = append(broken, r.ColumnInt64(1))
		emptied = append(emptied, &editRow{number: r.ColumnInt64(0), Edit: Edit{Edit: &pb.Edit{Type: r.ColumnText(2), Id: r.ColumnText(3), Op: pb.Edit_Op(r.ColumnInt(4))}}})
	}
	for _, e := range emptied {
		t.exec("INSERT INTO edit_values (number, edit) VALUES (?, ?)", e.number, e.Edit.Edit)
	}
	t.exec("DELETE FROM edits WHERE number NOT IN (SELECT number FROM edit_values)")
	var orphans []*editRow
	for r := range t.rows("DELETE FROM edit_values WHERE number NOT IN (SELECT number FROM edits) RETURNING number, coalesce(asked, edit)") {
		orphans = append(orphans, &editRow{call: r.ColumnInt64(0), Edit: Edit{Edit: new(pb.Edit)}})
		r.message(1, orphans[len(orphans)-1].Edit.Edit)
	}
	for _, e := range orphans {
		v.addProblem(e, &pb.Outcome{Rejection: why}, true)
	}
	const incomplete = `SELECT call FROM edits WHERE position IS NULL GROUP BY call
		HAVING count(*) < max(span) OR max(upload) IS NOT NULL AND max(upload) NOT IN (SELECT number FROM uploads)`
	for r := range t.rows(incomplete) {
		broken = append(broken, r.ColumnInt64(0))
	}
	// A put is sent without the fields that earlier edits have set, and nobody knows any more which those were.
	const puts = "SELECT call FROM edits JOIN edit_values USING (number) WHERE type = ? AND id = ? AND number > ? AND upload IS NULL AND asked IS NOT NULL"
	for _, e := range slices.Concat(emptied, orphans) {
		for r := range t.rows(puts, e.Type, e.Id, max(e.number, e.call)) {
			broken = append(broken, r.ColumnInt64(0))
		}
	}
	withdrawn := t.withdrawnNonces()
	for r := range t.rows("SELECT number, call, nonce FROM edits WHERE position IS NULL") {
		deleted := func(table string) bool { return slices.Contains(lost, dbfile.Deleted(table, r.ColumnInt64(0))) }
		if withdrawn[r.unsigned(2)] || deleted("edits") || deleted("edit_values") {
			broken = append(broken, r.ColumnInt64(1))
		}
	}
	for _, call := range broken {
		v.park(t.callRows(call), why)
	}
	v.rejectDependents()
	t.exec("DELETE FROM edits WHERE settled AND upload NOT IN (SELECT number FROM uploads)")
	t.exec("UPDATE edits SET upload = NULL WHERE upload IS NOT NULL AND upload NOT IN (SELECT number FROM uploads)")
}
