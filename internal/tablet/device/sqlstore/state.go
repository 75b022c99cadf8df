package sqlstore

import (
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// Load implements device.Store.
func (s *Store) Load() (*device.State, error) {
	state := &device.State{Session: s.session}
	err := s.read(func(t *tx) {
		t.setting("cluster", &state.Cluster)
		t.setting("unended", &state.Unended)
		state.Inherited, state.Queue, state.Needs, state.Tables = s.inherited, t.loadQueue(), t.loadNeeds(), t.tables()
		s.committed = func() {
			s.needs = device.CoverageOf(state.Needs)
			for _, table := range state.Tables {
				s.groups[table.Name] = table.Groups
			}
		}
	})
	return state, err
}

func (t *tx) loadNeeds() (needs []device.Need) {
	for r := range t.rows("SELECT region, type, low, high FROM needs ORDER BY rank") {
		if n := len(needs); n == 0 || needs[n-1].Table != r.table(0) {
			needs = append(needs, device.Need{Table: r.table(0)})
		}
		if need := &needs[len(needs)-1]; !r.null(2) {
			need.Ranges = append(need.Ranges, r.keys(2))
		}
	}
	return needs
}

// storedGroup is a group's description. Bounded tells a range that ends at aboveAll, as servers of 0.3.0 could make, from one with no end.
type storedGroup struct {
	device.Group
	Bounded bool `json:",omitempty"`
}

func (t *tx) tables() (tables []*device.Table) {
	known := map[record.Table]*device.Table{}
	table := func(r row) *device.Table {
		name := r.table(0)
		if known[name] == nil {
			known[name] = &device.Table{Name: name, LastSuccessor: t.lastSuccessor(name)}
			tables = append(tables, known[name])
		}
		return known[name]
	}
	for r := range t.rows("SELECT region, type, low, high, description FROM groups ORDER BY region, type, low") {
		g, of := storedGroup{Group: device.Group{Range: r.keys(2)}}, table(r)
		r.json(4, &g)
		if g.Bounded {
			g.Range.High = aboveAll
		}
		if n := len(of.Groups); n > 0 && of.Groups[n-1].Range.High == "" { // format 2 did not say Bounded
			of.Groups[n-1].Range.High = aboveAll
		}
		of.Groups = append(of.Groups, g.Group)
	}
	for r := range t.rows("SELECT region, type, number, content FROM dictionaries ORDER BY region, type, number") {
		table(r).Models = append(table(r).Models, &pb.Model{Id: uint32(r.unsigned(2)), Content: r.body(3)})
	}
	for r := range t.rows("SELECT region, type, low, high, description, partial FROM stages") {
		stage := &device.Stage{Goal: device.Group{Range: r.keys(2)}}
		r.json(4, stage)
		if partial := r.unsigned(5); partial > 0 {
			if staged := t.stagedBytes(r.table(0), stage, nil); t.err == nil {
				stage.Partial = slices.Clone(staged[stage.Size-partial:])
			}
		}
		table(r).Stages = append(table(r).Stages, stage)
	}
	return tables
}

func (t *tx) setting(name string, into any) {
	for r := range t.rows("SELECT value FROM settings WHERE name = ?", name) {
		r.json(0, into)
	}
}

func (t *tx) saveSetting(name string, value any) {
	t.exec("REPLACE INTO settings VALUES (?, ?)", name, asJSON{value})
}

// SaveCluster implements device.Store.
func (s *Store) SaveCluster(cluster device.Cluster) error {
	return s.write(lazy, func(t *tx) { t.saveSetting("cluster", cluster) })
}

// ChangeEpoch implements device.Store.
func (s *Store) ChangeEpoch(cluster device.Cluster) (again []*device.Upload, err error) {
	s.staging.Lock()
	defer s.staging.Unlock()
	s.dropBuffer()
	err = s.write(durable, func(t *tx) {
		t.noteSendings(cluster.Ended)
		t.endEpoch()
		t.reviveRequests()
		t.saveSetting("cluster", cluster)
		t.exec("DELETE FROM dictionaries")
		t.exec("DELETE FROM stages")
		t.exec("DELETE FROM staged")
		again = t.uploads("retained")
		t.vacateFailed(again)
		for _, u := range again {
			u.Reoffer(cluster.Ended)
			t.saveUpload(u)
		}
		t.exec("UPDATE uploads SET retained = 0, device_ms = NULL, server_ms = NULL WHERE retained")
		t.handInAgain()
		t.doubtExpired(cluster.Ended)
	})
	return again, err
}

// SaveNeeds implements device.Store. What the app sees follows at once; the copy follows at the next sync.
func (s *Store) SaveNeeds(needs []device.Need) error {
	return s.writeSparing(durable, func(t *tx) {
		t.exec("DELETE FROM needs")
		for _, n := range needs {
			if len(n.Ranges) == 0 {
				t.exec("INSERT INTO needs (region, type) VALUES (?, ?)", n.Table)
			}
			for _, keys := range n.Ranges {
				t.exec("INSERT INTO needs (region, type, low, high) VALUES (?, ?, ?, ?)", n.Table, keys)
			}
		}
		t.saveNeeded(needs)
		t.overlayState.needs = device.CoverageOf(needs)
		t.noteRevealed(s.needs, t.overlayState.needs)
		t.followNeeds(s.needs, t.overlayState.needs)
		t.followNeeds(t.overlayState.needs, s.needs)
		// Of a moved record's two rows, its edits lie on the one that is needed.
		for _, name := range t.names("SELECT DISTINCT region, type, id FROM edits INDEXED BY edits_going WHERE goes_to != region AND " + isUnanswered) {
			t.recompute(name)
		}
		s.committed = func() { s.needs = t.overlayState.needs }
	})
}

// followNeeds updates what depends on the keys that one set of needs has, and the other lacks. Unsaved edits are shown either way.
func (t *tx) followNeeds(one, other device.Coverage) {
	for table, needed := range one {
		for _, g := range needed {
			for _, keys := range other[table].Gaps(g.Range) {
				t.touch(table)
				t.noteFilesIn(table, keys)
				clear(t.openBases)
				for _, name := range t.names("SELECT DISTINCT region, type, id FROM edits INDEXED BY edits_by_key WHERE "+inRange+" AND NOT settled AND position IS NOT NULL", table, keys) {
					t.recompute(name)
				}
			}
		}
	}
}

// SaveOrigins stores, as JSON, which of the needs are the app's and which the office's.
func (s *Store) SaveOrigins(origins any) error {
	return s.write(durable, func(t *tx) { t.saveSetting("origins of needs", origins) })
}

// LoadOrigins reads what SaveOrigins has stored, if anything.
func (s *Store) LoadOrigins(into any) error {
	return s.read(func(t *tx) { t.setting("origins of needs", into) })
}

func (t *tx) saveNeeded(needs []device.Need) {
	t.exec("DELETE FROM needed")
	for _, n := range needs {
		for _, keys := range n.Disjoint() {
			t.exec("INSERT INTO needed VALUES (?, ?, ?, ?)", n.Table, keys)
		}
	}
}
