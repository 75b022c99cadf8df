package sqlstore

import (
	"fmt"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// steps counts the instructions that SQLite runs for some work.
func (t *tx) steps(work func()) int {
	count := func() (n int) {
		for _, stmt := range t.statements {
			n += stmt.Status(sqlite3.STMTSTATUS_VM_STEP, true)
		}
		return n
	}
	count()
	work()
	return count()
}

func TestFailingAndRetryingALongQueueTakesWorkInProportion(t *testing.T) {
	t.Parallel()
	const adds = 1000
	s := open(t, Options{}, filepath.Join(t.TempDir(), "store.db"))
	_, err := s.EnqueueTogether("north", slices.Repeat([]*pb.Edit{{Type: "note", Id: "1"}}, adds)...)
	must(t, err)
	add := Edit{"north", &pb.Edit{Op: pb.Edit_ADD, Type: "note", Id: "1", Fields: []*pb.Field{{Name: "n", Value: []byte("1")}}}}
	upload := &device.Upload{ID: 1}
	must(t, s.write(lazy, func(tx *tx) {
		check := func(name string, work func()) {
			if steps := tx.steps(work) / adds; steps > 500 {
				t.Errorf("%s took %d steps for each add", name, steps)
			}
		}
		check("failing", func() {
			v := tx.newVerdicts()
			for call := int64(2 * adds); call < 3*adds; call++ {
				v.addProblem(&editRow{Edit: add, number: call, call: call}, &pb.Outcome{Rejection: mayDouble}, false)
				upload.Edits = append(upload.Edits, call)
			}
		})
		for range 2 {
			check("vacating", func() { tx.vacateFailed([]*device.Upload{upload}) })
		}
		check("linking", func() { (&writer{tx: tx, call: 1}).noteRetry(retry{calls: upload.Edits, mixed: true}) })
	}))
}

// It counts the process's allocations, and so is not parallel.
func TestFailingALongQueueOfPutsTakesWorkInProportion(t *testing.T) {
	allocations := func(puts int) uint64 {
		s := open(t, Options{}, filepath.Join(t.TempDir(), "store.db"))
		var edits []Edit
		for i := range puts {
			edits = append(edits, Edit{"north", &pb.Edit{Type: "note", Id: "1", SeenHash: new(uint64(0)), Fields: []*pb.Field{{Name: "n", Value: fmt.Append(nil, i)}}}})
		}
		must(t, s.Apply("ana", edits))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		must(t, s.write(lazy, func(tx *tx) { tx.giveUpLost(tx.callRows(1)) }))
		runtime.ReadMemStats(&after)
		return (after.Mallocs - before.Mallocs) / uint64(puts)
	}
	if few, many := allocations(100), allocations(1000); many > 2*few {
		t.Errorf("each of 1000 puts took %d allocations, and each of 100 took %d", many, few)
	}
}
