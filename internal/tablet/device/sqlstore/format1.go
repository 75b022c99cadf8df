package sqlstore

import (
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// Format 1 had no authors and no calls. It kept each upload's bytes, hid records outside the needs by a flag,
// and moved a record with a put in one region and then a delete in the other.

// migrateFormat1 makes the queue of a store of format 1 anew, in today's tables. A partial download starts again if it has reached
// the log, which needs the dictionaries that models have replaced.
func (t *tx) migrateFormat1() {
	t.fail(t.conn.Exec(`DROP VIEW records; DELETE FROM dictionaries;
		DELETE FROM stages WHERE NOT (description ->> 'HasSnapshot' AND description ->> 'Size' <= description ->> 'SnapshotSize');
		DELETE FROM staged WHERE (region, type, number) NOT IN (SELECT region, type, number FROM stages);
		DROP INDEX edits_by_id; DROP INDEX edits_by_key; DROP INDEX uploads_by_time; DROP INDEX problems_by_id; DROP INDEX problems_moving;
		ALTER TABLE edits RENAME TO edits_1; ALTER TABLE uploads RENAME TO uploads_1; ALTER TABLE problems RENAME TO problems_1;` +
		queueSchema + `
		INSERT INTO sqlite_sequence SELECT substr(name, 1, length(name) - 2), seq FROM sqlite_sequence WHERE name IN ('edits_1', 'problems_1');
		INSERT INTO problems (number, region, type, id, call, author, time_ms, parked, epoch, position, outcome, edit)
			SELECT number, region, type, id, -number, '', time_ms, parked, epoch, position, outcome, edit FROM problems_1;
		UPDATE stored SET shown = 1 WHERE NOT shown AND (layer > 0 OR NOT tangled)`))
	t.migrateEdits()
	t.migrateUploads()
	t.migrateChains()
	t.fail(t.conn.Exec("DROP TABLE edits_1; DROP TABLE uploads_1; DROP TABLE problems_1; DROP TABLE contents"))

	t.saveNeeded(t.loadNeeds())
}

func (t *tx) migrateEdits() {
	// A move whose put has not been answered becomes one that the server carries out. The put leaves its upload, with the record's
	// later edits, since it would make a second record. If it has done so already, the move is rejected and the app is told.
	// Those edits vacate their uploads, whose receipts then tell whether they have applied.
	t.exec(`INSERT INTO vacated (number, upload, call, inherited)
		SELECT number, upload, number, EXISTS (SELECT 1 FROM edits_1 d WHERE d.number = e.number + 1 AND d.waits_for = e.number AND NOT e.automatic)
		FROM edits_1 e WHERE position IS NULL AND upload IN (SELECT number FROM uploads_1) AND EXISTS (
		SELECT 1 FROM edits_1 put JOIN edits_1 d ON d.number = put.number + 1 AND d.waits_for = put.number JOIN uploads_1 u ON u.number = put.upload
		WHERE (put.region, put.type, put.id) = (e.region, e.type, e.id) AND put.number <= e.number
			AND put.position IS NULL AND NOT put.automatic AND u.description ->> 'Reoffered' IS NOT TRUE)`)
	t.exec("UPDATE edits_1 SET upload = NULL, joined = 0 WHERE number IN (SELECT number FROM vacated)")
	const edits = `SELECT e.number, e.region, e.key, e.nonce, e.joined AND e.upload IS NULL, e.automatic, u.number, e.epoch, e.position, e.edit, e.moving,
			d.region, d.key, d.edit, d.moving
		FROM edits_1 e LEFT JOIN uploads_1 u ON u.number = e.upload
		LEFT JOIN edits_1 d ON d.number = e.number + 1 AND d.waits_for = e.number AND e.upload IS NULL AND NOT e.automatic
		ORDER BY e.number`
	var call, last int64
	for r := range t.rows(edits) {
		e := &editRow{
			number: r.ColumnInt64(0), span: 1, Edit: Edit{r.ColumnText(1), new(pb.Edit)}, key: r.key(2), time: time.UnixMilli(0), nonce: r.unsigned(3),
			hops: r.ColumnInt64(5), decides: r.ColumnBool(5), upload: record.Sequence(r.unsigned(6)), epoch: r.unsigned(7), position: record.Position(r.unsigned(8)), saved: !r.null(8), moving: r.body(10),
		}
		if e.number <= last {
			continue
		}
		r.message(9, e.Edit.Edit)
		if !r.ColumnBool(4) {
			call = e.number
		}
		e.call, last = call, e.number
		if !r.null(11) {
			arrival, leaving := *e, new(pb.Edit)
			r.message(13, leaving)
			last++
			arrival.number, arrival.Edit.Edit, arrival.moving = last, &pb.Edit{Op: opArrival, Type: e.Type, Id: e.Id}, r.body(14)
			t.insertEdit(&arrival)
			e.key, e.Edit = r.key(12), Edit{r.ColumnText(11), &pb.Edit{Op: pb.Edit_MOVE, Type: e.Type, Id: e.Id, Place: e.Place, SeenPlace: leaving.SeenPlace, MovedTo: e.Region}}
		}
		t.insertEdit(e)
	}
	t.exec("UPDATE edits SET span = calls.span FROM (SELECT call, count(*) AS span FROM edits GROUP BY call HAVING count(*) > 1) AS calls WHERE edits.call = calls.call")
}

// migrateUploads replaces each upload's bytes by its edits, without those that are known to have failed.
func (t *tx) migrateUploads() {
	for r := range t.rows("SELECT description, acknowledged_ms, reported, content FROM uploads_1 LEFT JOIN contents USING (number)") {
		var old struct {
			device.Upload
			Compressed bool
		}
		var reported []string
		r.json(0, &old)
		r.json(2, &reported)
		u, saved := &old.Upload, !r.null(1) || old.Reoffered
		// Content that damage has taken is made again from the edits that are left.
		list, _, _ := wire.DecodeUpload(&pb.Upload{Region: u.Region, Content: r.body(3), Compressed: old.Compressed})
		u.Nonce, u.Separate, u.Large = list.GetNonce(), true, proto.Size(list) > device.LargeCall
		for vacated := range t.rows("SELECT call FROM vacated WHERE upload = ?", u.ID) { // so that an add is not taken for one that a restore has lost
			u.FailedFirst = append(u.FailedFirst, vacated.ColumnInt64(0))
		}
		failed := failedEdits(reported)
		for i, edit := range list.GetEdits() {
			if number := u.Edits[i]; saved && !failed[i] && t.number("SELECT 1 FROM edits WHERE number = ?", number) == 0 {
				e := &editRow{number: number, call: number, span: 1, Edit: Edit{u.Region, edit}, time: time.UnixMilli(0), upload: u.ID, saved: true}
				t.insertEdit(e)
				t.settle(e)
			}
		}
		t.exec("INSERT INTO uploads (number, retained, description, reported) VALUES (?, ?, ?, ?)", u.ID, !r.null(1), asJSON{u}, asJSON{reported})
	}
}

// failedEdits reads an upload's reported outcomes, each an index and a code.
func failedEdits(reported []string) map[int]bool {
	failed := map[int]bool{}
	for _, outcome := range reported {
		index, code, _ := strings.Cut(outcome, " ")
		if i, err := strconv.Atoi(index); err == nil && code != record.ConflictOverwrote && code != record.ConflictKeptServer {
			failed[i] = true
		}
	}
	return failed
}

func (t *tx) migrateChains() {
	var old struct {
		device.Queue
		Chains map[string]device.Chain
	}
	t.setting("queue", &old)
	change := &device.QueueChange{Sequence: old.Sequence, Sending: true}
	for region, chain := range old.Chains {
		chain.Region = region
		change.Chains = append(change.Chains, chain)
	}
	t.saveQueue(change)
}
