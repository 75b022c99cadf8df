package sqlstore

import (
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/versions"
)

// This file stores each record's past, by which an edit is based on what the app has read; see package versions.
// The tables name records by hashes, since a past outlasts its record.

const pastsSchema = `
CREATE TABLE IF NOT EXISTS pasts (record INTEGER PRIMARY KEY, removed INTEGER, namesake INTEGER, events BLOB NOT NULL);
-- If the record is gone, removed is the moment, and namesake stands for its type and id.
CREATE INDEX IF NOT EXISTS pasts_namesake ON pasts (namesake) WHERE removed IS NOT NULL;
CREATE INDEX IF NOT EXISTS pasts_removed ON pasts (removed) WHERE removed IS NOT NULL;
-- The events of whole ranges, so that a first sync writes nothing for each record. The table 0 stands for all.
CREATE TABLE IF NOT EXISTS range_events (
  of_table INTEGER, low BLOB, high BLOB, kind INTEGER, moment INTEGER NOT NULL, listed INTEGER NOT NULL, PRIMARY KEY (of_table, low, high, kind)
) WITHOUT ROWID;
-- The records that have left with a need after the app may have read them.
CREATE TABLE IF NOT EXISTS dropped (record INTEGER PRIMARY KEY, removed INTEGER NOT NULL);
-- A Bloom filter of the removed records whose pasts have been forgotten.
CREATE TABLE IF NOT EXISTS long_removed (word INTEGER PRIMARY KEY, bits INTEGER NOT NULL);`

const (
	momentSetting      = "moment"
	readsSetting       = "reads"
	readsUntilSetting  = "moment of reads"
	longRemovedSetting = "moment of long_removed"

	mostRangeEvents = 4096    // of one table. Then they count for all of it
	mostRemoved     = 10_000  // that have a past of their own
	mostDropped     = 250_000 // that are told apart from others exactly, in about 20 bytes each
	filterBits      = 1 << 24
)

func hashOf(name device.RecordName) uint64 { return versions.Scope(name).Hash() }

func (t *tx) moment() versions.Moment {
	now := versions.Moment(1)
	t.setting(momentSetting, &now)
	return now
}

// tick dates the events of this transaction.
func (t *tx) tick() versions.When {
	if t.reached == 0 {
		t.reached = t.moment() + 1
		t.saveSetting(momentSetting, t.reached)
		t.reads.Approach(t.reached)
	}
	return versions.When{Moment: t.reached, Listed: t.listed}
}

// loadReads is for the start of a session. If the last one has not ended, its app may have read anything since it saved its reads.
func (t *tx) loadReads(ended bool) {
	var saved []byte
	now, until := t.moment(), versions.Moment(1)
	t.setting(readsSetting, &saved)
	t.setting(readsUntilSetting, &until)
	t.reads.Load(saved, now)
	if !ended {
		t.reads.Add(versions.Scope{}, versions.Span{First: min(until, now), Last: now})
	}
	t.listed = t.number("SELECT max(number) FROM problems")
	t.saveReads(false)
}

// saveReads need not save the last reads while a session is open: after a kill, all that is shown counts as read.
func (t *tx) saveReads(all bool) {
	if data := t.reads.Encode(all); data != nil {
		t.saveSetting(readsSetting, data)
	}
	t.saveSetting(readsUntilSetting, t.moment())
}

// saveFirstReads follows a download, so that a kill does not make it look as if the app had read what that has replaced.
func (s *Store) saveFirstReads() {
	if s.write(lazy, func(t *tx) { t.saveReads(false) }) != nil { // that costs only needless conflicts
		s.reads.NotSaved()
	}
}

// noteRange adds an event to the past of every record in a range. The zero table stands for all.
func (t *tx) noteRange(table record.Table, keys record.Range, kind versions.Kind) {
	hash, when := versions.Scope{Table: table}.Hash(), t.tick()
	if when.Moment%64 == 0 && t.number("SELECT count(*) FROM range_events WHERE of_table = ? AND kind = ?", hash, int(kind)) > mostRangeEvents {
		keys = record.Range{}
	}
	t.exec("DELETE FROM range_events WHERE of_table = ?1 AND low >= ?2 AND low < ?3 AND high <= ?3 AND kind <= ?4", hash, keys, int(kind))
	t.exec("REPLACE INTO range_events VALUES (?, ?, ?, ?, ?, ?)", hash, keys, int(kind), int64(when.Moment), when.Listed)
}

// noteRevealed is for a change of needs. Groups reach past those, so it may show records that reads have not found before.
func (t *tx) noteRevealed(before, after device.Coverage) {
	for table, needed := range after {
		for _, g := range needed {
			for _, keys := range before[table].Gaps(g.Range) {
				if t.number("SELECT 1 FROM stored WHERE "+inRange, table, keys) == 1 {
					t.noteRange(table, keys, versions.Arrived)
				}
			}
		}
	}
}

// past returns that of a record, with the later events of the ranges that hold a key, unless that is empty.
func (t *tx) past(name device.RecordName, key record.Key) (p versions.Past) {
	hash, found := hashOf(name), false
	for r := range t.rows("SELECT events FROM pasts WHERE record = ?", hash) {
		p, found = versions.DecodePast(r.ColumnRawBlob(0), t.reads.Now()+1), true
	}
	if !found {
		if by := t.droppedAt(name); by != 0 {
			p, found = versions.OfRemoved(by), true
		}
	}
	const filtered = "SELECT count(*) FROM long_removed a, long_removed b WHERE a.word = ?1 >> 6 AND a.bits >> (?1 & 63) & 1 AND b.word = ?2 >> 6 AND b.bits >> (?2 & 63) & 1"
	if bits := bitsOf(hash); !found && t.number(filtered, bits[0], bits[1]) == 1 {
		by := t.moment()
		t.setting(longRemovedSetting, &by)
		p = versions.OfRemoved(by)
	}
	if key == "" {
		return p
	}
	const later = "SELECT kind, moment, listed FROM range_events WHERE of_table IN (0, ?1) AND low <= ?2 AND high > ?2 AND moment > ?3 ORDER BY moment"
	for r := range t.rows(later, versions.Scope{Table: name.Table}.Hash(), key, int64(p.Latest())) {
		p = p.With(versions.Kind(r.ColumnInt(0)), versions.When{Moment: versions.Moment(r.ColumnInt64(1)), Listed: r.ColumnInt64(2)})
	}
	return p
}

func (t *tx) droppedAt(name device.RecordName) versions.Moment {
	return versions.Moment(t.number("SELECT removed FROM dropped WHERE record = ?", hashOf(name)))
}

func bitsOf(hash uint64) [2]uint64 { return [2]uint64{hash % filterBits, hash >> 32 % filterBits} }

// savePast takes the record's key in the copy, if it has one.
func (t *tx) savePast(name device.RecordName, key record.Key, p versions.Past) {
	t.exec("REPLACE INTO pasts VALUES (?, ?, ?, ?)", hashOf(name), nullUnless(key == "", int64(t.reads.Now())), nullUnless(key == "", int64(hashOf(in(name, "")))), p.Encode())
}

// removedNamesakes returns the records with this type and id that have gone from the store's other regions.
func (t *tx) removedNamesakes(name device.RecordName) (names []device.RecordName) {
	for r := range t.rows("SELECT record FROM pasts WHERE removed IS NOT NULL AND namesake = ? AND record != ?", hashOf(in(name, "")), hashOf(name)) {
		for table := range t.groups {
			if other := (device.RecordName{Table: table, ID: name.ID}); hashOf(other) == r.unsigned(0) {
				names = append(names, other)
			}
		}
	}
	return names
}

// changePast is for a change that is not a download's.
func (t *tx) changePast(name device.RecordName, change func(versions.Past) versions.Past) {
	key := t.inCopy(name).key()
	t.savePast(name, key, change(t.past(name, key)))
}

// forgetPasts is for rows that leave with a need. A form may still show one, which may then be deleted, or come back at any place.
func (t *tx) forgetPasts(where string, args ...any) {
	for _, name := range t.names("SELECT region, type, id FROM stored WHERE "+where, args...) {
		t.exec("DELETE FROM pasts WHERE record = ?", hashOf(name))
		if t.reads.Of(versions.Scope(name)).First != 0 {
			t.exec("REPLACE INTO dropped VALUES (?, ?)", hashOf(name), int64(t.tick().Moment))
		}
	}
}

// boundRemoved moves the oldest removed records of the table "pasts" or "dropped" to the filter.
func (t *tx) boundRemoved(table string, most int) {
	oldest := "DELETE FROM " + table + " WHERE record IN (SELECT record FROM " + table + " WHERE removed IS NOT NULL ORDER BY removed DESC LIMIT -1 OFFSET ?) RETURNING record"
	words := map[uint64]uint64{}
	for r := range t.rows(oldest, most) {
		for _, bit := range bitsOf(r.unsigned(0)) {
			words[bit>>6] |= 1 << (bit & 63)
		}
	}
	for word, bits := range words {
		t.exec("INSERT INTO long_removed VALUES (?1, ?2) ON CONFLICT DO UPDATE SET bits = bits | ?2", word, bits)
	}
	if len(words) > 0 {
		t.saveSetting(longRemovedSetting, t.tick().Moment)
	}
}
