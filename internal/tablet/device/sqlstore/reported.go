package sqlstore

import (
	"fmt"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// reported names the conflicts of an upload that the app has been told of, so that offering it again repeats none and hides none.
type reported map[string]bool

func (t *tx) loadReported(upload record.Sequence) reported {
	var names []string
	for r := range t.rows("SELECT reported FROM uploads WHERE number = ?", upload) {
		r.json(0, &names)
	}
	told := reported{}
	for _, name := range names {
		told[name] = true
	}
	return told
}

func (t *tx) saveReported(upload record.Sequence, told reported) {
	t.exec("UPDATE uploads SET reported = ? WHERE number = ?", asJSON{slices.AppendSeq([]string{}, maps.Keys(told))}, upload)
}

// add reports whether a conflict is news. It is not if the backup holds its receipt, which may lack the values,
// or if the same values have lost again.
func (r reported) add(o *pb.Outcome, epoch uint64) (news bool) {
	c := o.Conflict
	kind := fmt.Sprint(o.Edit, " ", c.GetCode())
	lost := record.MakeBody(c.GetLost())
	occasion, values := fmt.Sprint(kind, " at ", c.GetTimeMs()), fmt.Sprint(kind, " of ", xxhash.Sum64(append(lost, c.GetLostPlace()...)))
	// Earlier formats kept only the kind. An epoch is the time of its restore.
	news = !r[occasion] && !r[values] && !(r[kind] && c.GetTimeMs() < int64(epoch))
	r[occasion], r[values] = true, true
	return news
}
