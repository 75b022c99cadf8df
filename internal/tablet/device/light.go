package device

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// Light is a store without records or a disk. It cannot check digests, but it checks each snapshot's bytes against their sum,
// and the engine counts every log's blocks against its versions. It serves one Device, which holds its groups.
type Light struct {
	start     State
	snapshots map[lightKey]*xxhash.Digest // of the snapshot bytes staged so far

	mu       sync.Mutex
	lastEdit int64
	user     string
	calls    []Call // at least those without an answer
	edits    map[int64]*lightEdit
	retained []retainedUpload
}

type lightEdit struct {
	Queued
	upload          record.Sequence
	saved, requeued bool
}

func (e *lightEdit) answered() bool { return e == nil || e.saved }

type lightKey struct {
	table record.Table
	group record.GroupID
}

type retainedUpload struct {
	upload *Upload
	since  time.Time
}

// NewLight returns an empty light store.
func NewLight() *Light { return new(Light) }

// Enqueue queues each edit as a call of its own. It returns the first one's number; the others follow it.
func (l *Light) Enqueue(region string, edits ...*pb.Edit) int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	first := l.lastEdit + 1
	for i := range edits {
		l.addCall(region, edits[i:i+1])
	}
	return first
}

// EnqueueTogether is Enqueue for edits that make one call.
func (l *Light) EnqueueTogether(region string, edits ...*pb.Edit) int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	first := l.lastEdit + 1
	if len(edits) > 0 {
		l.addCall(region, edits)
	}
	return first
}

func (l *Light) addCall(region string, edits []*pb.Edit) {
	if l.edits == nil {
		l.edits = map[int64]*lightEdit{}
	}
	call, first, now := Call{ChainID: ChainID{Region: region}}, l.lastEdit+1, time.Now()
	for _, e := range edits {
		l.lastEdit++
		l.edits[l.lastEdit] = &lightEdit{Queued: Queued{ID: l.lastEdit, Call: first, Nonce: rand.Uint64(), Time: now, Edit: e}}
		call.Add(l.lastEdit, Summarize(e))
	}
	l.calls = append(l.calls, call)
}

// Load implements Store.
func (l *Light) Load() (*State, error) {
	state := l.start
	l.start = State{}
	return &state, nil
}

// SaveCluster implements Store.
func (l *Light) SaveCluster(Cluster) error { return nil }

// SaveNeeds implements Store.
func (l *Light) SaveNeeds([]Need) error { return nil }

// ChangeEpoch implements Store.
func (l *Light) ChangeEpoch(cluster Cluster) ([]*Upload, error) {
	var again []*Upload
	for _, r := range l.retained {
		r.upload.Reoffer(cluster.Ended)
		again = append(again, r.upload)
	}
	l.retained, l.snapshots = nil, nil
	return again, nil
}

// SaveModels implements Store.
func (l *Light) SaveModels(_ record.Table, models []*pb.Model) (ids []*pb.Model, _ error) {
	for _, m := range models {
		ids = append(ids, &pb.Model{Id: m.Id})
	}
	return ids, nil
}

// Stage implements Store.
func (l *Light) Stage(table record.Table, stage *Stage, offset uint64, data []byte) error {
	if offset >= stage.SnapshotSize {
		return nil
	}
	key := lightKey{table, stage.Goal.ID}
	if offset == 0 {
		if l.snapshots == nil {
			l.snapshots = map[lightKey]*xxhash.Digest{}
		}
		l.snapshots[key] = xxhash.New()
	}
	_, err := l.snapshots[key].Write(data[:min(uint64(len(data)), stage.SnapshotSize-offset)])
	return err
}

// KeepStaged implements Store.
func (*Light) KeepStaged() {}

// Commit implements Store.
func (l *Light) Commit(c *Commit) error {
	for _, stage := range c.Apply {
		if stage.SnapshotSize > 0 && l.snapshots[lightKey{c.Table.Name, stage.Goal.ID}].Sum64() != stage.SnapshotSum {
			return fmt.Errorf("group %d: the snapshot's bytes are not those announced: %w", stage.Goal.ID, ErrMismatch)
		}
	}
	for _, group := range c.Unstage {
		delete(l.snapshots, lightKey{c.Table.Name, group})
	}
	return nil
}

// SignIn implements Store. A light store has one user.
func (l *Light) SignIn(user User) (bool, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.user = user.ID
	return false, nil
}

// EndRequests implements Store.
func (*Light) EndRequests([]record.Table, time.Time) error { return nil }

// Unneeded implements Store.
func (*Light) Unneeded() ([]record.Table, error) { return nil, nil }

// Kept implements Store.
func (*Light) Kept(map[RecordName]string) (places map[record.Table][]string, _ error) {
	return places, nil
}

// BeginSync implements Store.
func (*Light) BeginSync(time.Time) ([]Need, error) { return nil, nil }

// OwnNeeds implements Store.
func (*Light) OwnNeeds() ([]Need, error) { return nil, nil }

// LastEdit implements Store.
func (l *Light) LastEdit() (int64, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.lastEdit, nil
}

// Calls implements Store.
func (l *Light) Calls(last int64) (calls []Call, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.calls = slices.DeleteFunc(l.calls, func(c Call) bool { return l.edits[c.Edits[0]].answered() })
	for _, c := range l.calls {
		if c.Edits[0] <= last {
			first := l.edits[c.Edits[0]]
			c.Author, c.Upload, c.Requeued = l.user, first.upload, first.requeued
			calls = append(calls, c)
		}
	}
	return calls, nil
}

// Edits implements Store.
func (l *Light) Edits(u *Upload) ([]Queued, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	queued := make([]Queued, 0, len(u.Edits))
	for _, number := range u.Edits {
		if e := l.edits[number]; e != nil && e.upload == u.ID {
			queued = append(queued, e.Queued)
		}
	}
	return queued, nil
}

// SaveQueue implements Store.
func (l *Light) SaveQueue(change *QueueChange) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, u := range change.Sealed {
		for _, number := range u.Edits {
			l.edits[number].upload = u.ID
		}
	}
	for _, c := range change.Parked {
		l.forget(c.Upload, c.Edits...)
	}
	for _, c := range change.Recalled {
		l.putBack(c.Upload, c.Edits...)
	}
	for _, a := range change.Answered {
		u := a.Upload
		for o := range wire.EachOutcome(a.Receipt.GetOutcomes()) {
			switch {
			case int(o.Edit) >= len(u.Edits):
			case o.Rejection.GetCode() == record.CodeOutOfTurn:
				l.putBack(u.ID, u.Edits[o.Edit])
			case Failed(o):
				l.forget(u.ID, u.Edits[o.Edit])
			}
		}
		if !a.Retain {
			l.forget(u.ID, u.Edits...)
			continue
		}
		l.retained = append(l.retained, retainedUpload{u, time.Now()})
		l.each(u.ID, u.Edits, func(e *lightEdit) { e.saved = true })
	}
	return nil
}

// each visits those of these edits that are still in an upload.
func (l *Light) each(upload record.Sequence, numbers []int64, visit func(*lightEdit)) {
	for _, number := range numbers {
		if e := l.edits[number]; e != nil && e.upload == upload {
			visit(e)
		}
	}
}

func (l *Light) forget(upload record.Sequence, numbers ...int64) {
	l.each(upload, numbers, func(e *lightEdit) { delete(l.edits, e.ID) })
}

func (l *Light) putBack(upload record.Sequence, numbers ...int64) {
	l.each(upload, numbers, func(e *lightEdit) { e.upload, e.requeued = 0, true })
}

// OwnValues implements Store. It names none, since it keeps no records to put them in.
func (l *Light) OwnValues(record.Table) ([]uint64, error) { return nil, nil }

// FollowsRecords implements Store.
func (*Light) FollowsRecords() bool { return false }

// Suspects implements Store. It has no copies.
func (*Light) Suspects() ([]int64, error) { return nil, nil }

// HandIns implements Store. It keeps no failed calls.
func (*Light) HandIns(bool, func(HandIn) bool) ([]HandIn, error) { return nil, nil }

// EndHandIn implements Store.
func (*Light) EndHandIn(HandIn, bool) error { return nil }

// PostponeHandIn implements Store.
func (*Light) PostponeHandIn(int64) error { return nil }

// Adds implements Store. It shows no records, so it cannot show one twice.
func (*Light) Adds() ([]Add, error) { return nil, nil }

// Strays implements Store.
func (*Light) Strays(bool) ([]Stray, error) { return nil, nil }

// Sums implements Store.
func (*Light) Sums() ([]Sum, error) { return nil, nil }

// NoteCounted implements Store.
func (*Light) NoteCounted(record.Table, []*pb.RepeatMarks) error { return nil }

// ParkMisplaced implements Store.
func (*Light) ParkMisplaced() (bool, error) { return false, nil }

// NoteMended implements Store.
func (*Light) NoteMended([]*pb.Whereabouts_Mended) error { return nil }

// NoteMoved implements Store.
func (*Light) NoteMoved(Stray, string) error { return nil }

// CaughtUp implements Store.
func (*Light) CaughtUp() error { return nil }

// Restoring implements Store. Its calls stay in their uploads, which only their chains put in order.
func (*Light) Restoring(bool) (Restoring, error) { return Restoring{}, nil }

// Expire implements Store.
func (l *Light) Expire(retain time.Duration, deviceTime, _ time.Time) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.retained) > 0 && deviceTime.Sub(l.retained[0].since) > retain {
		l.forget(l.retained[0].upload.ID, l.retained[0].upload.Edits...)
		l.retained = l.retained[1:]
	}
	return nil
}

// NoteSuccessors implements Store. Its edits name no positions.
func (*Light) NoteSuccessors(record.Table, []*pb.Successor) error { return nil }
