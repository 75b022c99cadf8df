package sqlstore

import (
	"fmt"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/dbfile"
	"github.com/grouplog/grouplog/proto/pb"
)

// migrate turns a store of an earlier format into one of today's. The tables get today's shape first, so that the mends can use today's code.
func (t *tx) migrate(version int64) {
	t.script(pastsSchema) // the store has saved no reads, so all that it holds counts as read
	if version < 4 {
		t.reshapeAsFormat4(version)
	}
	if version < 5 {
		t.reshapeAsFormat5()
	}
	t.setting("user", &t.user)
	if version < 4 {
		t.mendAsFormat4(version)
	}
	t.loadOverlayState()
	if version < 5 {
		t.mendAsFormat5()
	}
	t.trimOutlines()
	t.saveSetting(convertedProblemsSetting, t.number("SELECT max(number) FROM problems"))
	t.script(fmt.Sprint("PRAGMA user_version = ", format))
}

// trimOutlines drops what the formats before 6 kept of others' numbers and lists, to draft a frozen edit again.
func (t *tx) trimOutlines() {
	t.exec("UPDATE edit_values SET moving = NULL WHERE moving IS NOT NULL AND number IN (SELECT number FROM edits WHERE op NOT IN (?, ?, ?))",
		int(opArrival), int(pb.Edit_PUT), int(pb.Edit_DELETE))
}

// reshapeAsFormat5 must allow for a store of format 1, whose queue's tables have just been made anew.
func (t *tx) reshapeAsFormat5() {
	t.script(replacingIndex + sendingsSchema + shelfSchema + countedSchema)
	t.convertCallIDs()     // for the problems that the mends make. It is done again after them
	t.retirePlaceIndexes() // before any row changes
}

func (t *tx) mendAsFormat5() {
	t.convertCallIDs()
	t.mendRespelled()
	t.markClaimless()
}

func (t *tx) reshapeAsFormat4(version int64) {
	if version < 3 {
		t.script(copyOfFormat3)
	}
	t.script(filesIndex + searchSchema + requestsSchema)
	t.saveSetting(unflaggedSetting, true)
	switch version {
	case 1:
		t.migrateFormat1() // it makes the queue's tables anew
	case 2:
		t.script(queueOfFormat3 + queueOfFormat4 + draftsSchema)
	case 3:
		t.script(queueOfFormat4 + draftsSchema)
	}
	t.script(unsyncedView)
}

func (t *tx) mendAsFormat4(version int64) {
	// The mends read edits, and come before the rest of a repair.
	repaired, _, err := dbfile.Losses(t.conn)
	t.fail(err)
	if repaired {
		t.dropUndecodable("edit_values", "edit", "asked")
		t.dropUndecodable("problems", "edit")
	}
	t.exec("UPDATE edit_values SET moving = NULL WHERE moving IS NOT NULL AND number NOT IN (SELECT number FROM edits WHERE op = ? AND length(key) > 0)", int(opArrival))
	var mends []func()
	if version < 3 {
		mends = []func(){t.mendCutDownloads, t.mendDoubts, t.mendVacated, t.writeTails, t.reindexLongNumbers, t.mendRebuilt, t.mendUnsent, t.mendOverwrites, t.mendArrivedMoves, t.mendClaims, t.mendFollowed}
	}
	var pins map[device.RecordName]record.Record
	findBases := func() { t.findBases(pins) }
	if version > 1 {
		mends = append(mends, func() { pins = t.convertFormat3() }, findBases, t.unqueueProblems)
	} else {
		mends = append(mends, findBases)
	}
	if version == 2 {
		mends = append(mends, t.parkRequeued, t.noteBlindEdits, t.stopOffering)
	}
	for _, mend := range append(mends, t.convertProblems, t.recomputeAll) {
		t.loadOverlayState()
		mend()
	}
}

// inCopy returns a record as the copy has it.
func (t *tx) inCopy(name device.RecordName) *editing {
	r := new(editing)
	if copies := t.copies(name); len(copies) > 0 {
		r.set(copies[0].Record)
	}
	return r
}

// script runs any number of statements.
func (t *tx) script(statements string) {
	if t.err == nil {
		t.fail(t.conn.Exec(statements))
	}
}

// loadOverlayState is for a transaction that runs before the store has loaded its needs and groups.
func (t *tx) loadOverlayState() {
	held := map[record.Table]device.Groups{}
	for _, table := range t.tables() {
		held[table.Name] = table.Groups
	}
	t.overlayState = overlayState{device.CoverageOf(t.loadNeeds()), func(table record.Table) device.Groups { return held[table] }}
}
