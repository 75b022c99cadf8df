package sqlstore

import (
	"strconv"
	"time"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/tablet/device"
)

// A restored cluster has its backup's rows until PostgreSQL's are copied again. So the requests that have been sent are shown again,
// on each row that lacks their marks. The cluster's verdict ends only the wait for records that a request has created,
// since its shard may have kept more than a row's.

// reviveRequests is for a change of epoch. It leaves out the requests whose marks may have expired, which would count twice.
func (t *tx) reviveRequests() {
	t.dropRefusedPuts()
	if len(t.requestedTypes()) == 0 { // without a connector, no row will get marks
		return
	}
	t.dateByVerdicts()
	var numbers []int64
	for r := range t.rows("SELECT number, verdict FROM requests WHERE (verdict IS NOT NULL OR NOT failed) AND abs(sent_ms - ?) < ?", time.Now().UnixMilli(), request.Patience.Milliseconds()) {
		if r.null(1) || !request.Refuses(r.body(1).Get(request.SealedField).Value) {
			numbers = append(numbers, r.ColumnInt64(0))
		}
	}
	for _, number := range numbers {
		t.exec("UPDATE requests SET unconfirmed = 1, revived_until = sent_ms + ? WHERE number = ?", request.Patience.Milliseconds(), number)
		// A record that a request has created stays, unless it has left already.
		for _, name := range t.names("SELECT region, type, id FROM requested WHERE request = ? AND (marked OR NOT shown)", number) {
			left := len(t.namesakes(name)) == 1 && len(t.copies(name)) == 0
			t.exec("UPDATE requested SET marked = ? WHERE request = ? AND "+ofRecord, left, number, name)
		}
		t.exec("UPDATE requested SET shown = 1, stale = NULL WHERE request = ?", number)
	}
}

// clockSlack is how far PostgreSQL's clock may be ahead of the device's. Marks outlast request.Patience by at least as much.
const clockSlack = 24 * time.Hour

// dateByVerdicts counts the age of requests from when they applied, as PostgreSQL does for their marks.
// One may have waited for weeks after it was sealed, for a link or for the connector.
func (t *tx) dateByVerdicts() {
	applied := map[int64]int64{}
	for r := range t.rows("SELECT number, verdict, since_ms FROM requests WHERE verdict IS NOT NULL") {
		turn, err := strconv.ParseInt(string(r.body(1).Get(request.TurnField).Value), 10, 64)
		if at := time.UnixMicro(turn); err == nil && at.Sub(time.UnixMilli(r.ColumnInt64(2))) < clockSlack {
			applied[r.ColumnInt64(0)] = at.UnixMilli()
		}
	}
	for number, at := range applied {
		t.exec("UPDATE requests SET sent_ms = max(sent_ms, min(?, since_ms)) WHERE number = ?", at, number)
	}
}

// dropRefusedPuts keeps refused requests from being offered again. If PostgreSQL has been restored too, only the store knows their verdicts.
func (t *tx) dropRefusedPuts() {
	refused := []string{}
	for r := range t.rows("SELECT id, verdict FROM requests WHERE verdict IS NOT NULL") {
		if request.Refuses(r.body(1).Get(request.SealedField).Value) {
			refused = append(refused, r.ColumnText(0))
		}
	}
	for _, put := range t.edits("type = ? AND id IN (SELECT value FROM json_each(?))", request.Type, asJSON{refused}) {
		t.deleteEdit(put)
	}
}

// resyncTime is how long revived requests are still shown once the restored cluster has their verdicts. Each costs every download a little.
const resyncTime = 3 * 24 * time.Hour

// noteVerdictsOfRevived is for a download of verdicts.
func (t *tx) noteVerdictsOfRevived(table record.Table) {
	t.exec(`UPDATE requests SET unconfirmed = 0, revived_until = min(revived_until, ?3)
		WHERE unconfirmed AND EXISTS (SELECT 1 FROM stored WHERE (region, type, stored.id) = (?1, ?2, verdict_id) AND layer = 0)`,
		table, time.Now().Add(resyncTime).UnixMilli())
}

// endRevivals lets requests end as others do, once their time is over or the cluster takes no requests.
func (t *tx) endRevivals(now time.Time) {
	const over = "revived_until <= ?1 OR revived_until > ?1 + 2 * ?2" // a clock that was wrong may have put it ahead
	longest := request.Patience.Milliseconds()
	if len(t.requestedTypes()) == 0 {
		longest = 0
	}
	t.exec("UPDATE requested SET stale = NULL WHERE request IN (SELECT number FROM requests WHERE "+over+")", now.UnixMilli(), longest)
	t.exec("UPDATE requests SET revived_until = NULL, unconfirmed = 0 WHERE "+over, now.UnixMilli(), longest)
}

// fromBeforeRestore reports whether the copy's row is one that the restored cluster may lack.
func (t *tx) fromBeforeRestore(name device.RecordName) bool {
	copies := t.copies(name)
	return len(copies) > 0 && copies[0].group.Epoch < t.epoch()
}
