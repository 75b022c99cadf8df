// Package decide is the leader's side of a shard: it evaluates uploads, splits and merges against current records,
// and proposes their outcome as one entry. Replicas never repeat that work.
package decide

import (
	"context"
	"errors"
	"fmt"
	"math"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/base/priority"
	"github.com/grouplog/grouplog/internal/data/rules"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/erasure"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
)

const (
	maxBatchBytes = 8 << 20
	maxAttempts   = 5
)

// ErrOvertaken means that the shard kept changing under the decision, and nothing was written.
var ErrOvertaken = errors.New("the shard changed while the request was being decided")

var errStaleSettings = wire.Refuse(wire.CodeUnavailable, "the shard's leader has lost touch with the cluster's settings")

// Leader is what all of a node's deciders share.
type Leader struct {
	// KeepServer returns a table's conflict policy. It may be nil, or return nil.
	KeepServer func(record.Table) record.KeepServer
	// KeepPrevious reports whether a table's history holds its records' previous values. It may be nil.
	KeepPrevious func(record.Table) bool
	// Rules returns the rules of a table's type. It may be nil, or return nil.
	Rules func(record.Table) *rules.Set
	// AtLeast reports whether every node reads this cluster format, so that entries may use it.
	AtLeast func(format int) bool
	// OldDeletes reports whether the cluster has run a release whose deletes may have left no tombstone. It may be nil.
	OldDeletes func() bool
	// ArrivalsNoted reports whether every record that has come to its region by a move has a note of that. It may be nil.
	ArrivalsNoted func() bool
	// Epoch returns the cluster's epoch. It may be nil.
	Epoch func() uint64
	// Erasures returns all that the operator has ordered. It may be nil.
	Erasures func() *erasure.Set
	// SettingsCurrent reports whether this node's settings, such as the conflict policy, are recent enough to decide by.
	SettingsCurrent func() bool
	// Now returns the time to stamp entries with.
	Now func() time.Time
	// Ago returns the stamp before which everything has surely reached an age.
	Ago func(age time.Duration) time.Time
	// Reserve gives out the cluster's revisions.
	Reserve Reserve

	pools pools
}

// NewLeader returns a Leader for a cluster that has no settings and no older nodes.
func NewLeader() *Leader {
	ago := func(age time.Duration) time.Time { return clock.Now().Add(-age) }
	return &Leader{
		Now: clock.Now, Ago: ago, AtLeast: func(int) bool { return true }, SettingsCurrent: func() bool { return true }, pools: newPools(math.MaxInt32),
		Reserve: reserveLocally(),
	}
}

func (l *Leader) keepServer(name record.Table) record.KeepServer {
	if l.KeepServer == nil {
		return nil
	}
	return l.KeepServer(name)
}

// Propose replicates an entry, and returns once this node has applied or refused it.
type Propose func(entry []byte) (accepted bool, err error)

// Decider runs one shard's jobs, a batch at a time: whatever arrives while one entry commits goes into the next.
type Decider struct {
	// Pace, if set before the first job, returns how long a batch should wait whose oldest job came at a given time.
	Pace func(since time.Time) time.Duration
	// CheckSpace, likewise, refuses the jobs that add data. It is asked as each is decided, since a crowd can fill a disk while it queues.
	CheckSpace func() error

	leader  *Leader
	shard   *store.Shard
	propose Propose

	reviewer reviewer

	mu        sync.Mutex
	queue     []*job
	running   bool      // one of the callers of Do is deciding
	revisions revisions // as of its last entry
	demand    demand
}

// Job is one decision.
type Job struct {
	Region string
	// Alone keeps other jobs out of the batch. A job needs it unless all it does is Batch.Upload, which sees the batch's earlier changes,
	// or write rows that no other job in the batch reads.
	Alone bool
	// Adds says that the job takes on new data, which a disk at its reserve refuses. Other jobs tidy up, or end what has been promised.
	Adds bool
	// After is a position that the job's own must be above, while revisions are positions.
	After record.Position
	// Revisions, if set, is how many the job will probably need from a range of its own. Finding that out costs a whole batch its work.
	Revisions uint64
	// Cost is about how long Decide takes. It counts only if the caller's context is not interactive.
	Cost time.Duration
	// Decide writes its outcome to the batch. It may be called again with a new batch, and then starts afresh.
	// It may refuse with a *wire.Refusal, before it has written anything. Other errors fail the whole batch.
	Decide func(*Batch) error
}

type job struct {
	Job
	ctx     context.Context
	class   priority.Class
	came    time.Time
	refusal error
	done    chan error // errYourTurn, or the result

	reserved revisionRange // for it alone
	needs    uint64        // revisions, by the batch that it was taken out of
}

var errYourTurn = errors.New("decide the next batch")

// Decider returns the decider of a shard. There must be only one.
func (l *Leader) Decider(shard *store.Shard, propose Propose) *Decider {
	return &Decider{leader: l, shard: shard, propose: propose}
}

// Do returns once the job's outcome is committed. A refusal, too, is only returned after a commit has shown that this node's state was current.
// A job whose ctx has ended is dropped, unless it is already under way.
func (d *Decider) Do(ctx context.Context, work Job) error {
	j := &job{Job: work, ctx: ctx, class: priority.Of(ctx), came: clock.Now(), done: make(chan error, 1)}
	if work.Revisions > 0 {
		j.reserved, _ = d.reserve(ctx, 0, rangePeriods*work.Revisions) // the job may do without
	}
	for range maxAttempts {
		err := d.await(j)
		if err != errNoRange {
			return err
		}
		j.reserved, err = d.reserve(ctx, 0, rangePeriods*j.needs)
		if err != nil {
			return err
		}
	}
	return ErrOvertaken
}

// await queues a job, and decides batches whenever it has the turn.
func (d *Decider) await(j *job) error {
	d.mu.Lock()
	d.queue = append(d.queue, j)
	if !d.running {
		d.running = true
		j.done <- errYourTurn
	}
	d.mu.Unlock()
	for {
		err := <-j.done
		if err != errYourTurn {
			return err
		}
		if d.Pace != nil {
			time.Sleep(d.Pace(j.came))
		}
		d.runBatch()
	}
}

// runBatch runs on the goroutine of the first job in the queue, and then passes the turn on.
func (d *Decider) runBatch() {
	// net/http would swallow a panic on its goroutine, and the shard's turn would never be passed on.
	defer func() {
		if bug := recover(); bug != nil {
			go panic(fmt.Sprintf("%v\n%s", bug, debug.Stack()))
			select {}
		}
	}()
	d.mu.Lock()
	jobs := d.queue
	d.queue = nil
	d.mu.Unlock()

	var taken, left []*job
	err := ErrOvertaken
	for attempt := 0; attempt < maxAttempts && (err == ErrOvertaken || errors.Is(err, store.ErrGone)); attempt++ {
		taken, left, err = d.attempt(&jobs)
	}
	for _, j := range taken {
		if err == nil {
			j.done <- j.refusal
		} else {
			j.done <- err
		}
	}

	d.mu.Lock()
	defer d.mu.Unlock()
	d.queue = append(left, d.queue...)
	d.running = len(d.queue) > 0
	if d.running {
		d.queue[0].done <- errYourTurn
	}
}

// attempt decides a batch and commits it. A job that turns out to need a range of revisions is sent back and taken out of jobs,
// and the others are decided afresh.
func (d *Decider) attempt(jobs *[]*job) (taken, left []*job, _ error) {
	d.mu.Lock()
	known, ahead := d.revisions, d.demand.ahead
	d.mu.Unlock()
	for len(*jobs) > 0 {
		b, err := d.begin(known, ahead, *jobs)
		if err != nil {
			return *jobs, nil, err
		}
		taken, left, lacking, err := d.decide(b, *jobs)
		if err == nil && len(lacking) == 0 && len(taken) > 0 {
			err = d.commit(b, ahead)
		}
		if err != nil || len(lacking) == 0 {
			return taken, left, err
		}
		*jobs = slices.DeleteFunc(*jobs, func(j *job) bool { return slices.Contains(lacking, j) })
		for _, j := range lacking {
			j.needs = b.calls()
			j.done <- errNoRange
		}
	}
	return nil, nil, nil
}

// begin starts a batch with all that must come before a job takes a position.
func (d *Decider) begin(known revisions, ahead revisionRange, jobs []*job) (*Batch, error) {
	if !d.leader.SettingsCurrent() {
		return nil, errStaleSettings
	}
	now := d.leader.Now()
	b := newBatch(d.leader, d.shard, now)
	if err := b.beginRevisions(known); err != nil {
		return nil, err
	}
	b.takeRange(ahead)
	for _, j := range jobs {
		b.takeRange(j.reserved)
		b.skipTo(j.After)
	}
	return b, nil
}

func (d *Decider) decide(b *Batch, jobs []*job) (taken, left, lacking []*job, err error) {
	shares, full := d.newShares(jobs), false
	for i, j := range jobs {
		full = full || j.Alone && len(taken) > 0
		if full || !shares.admit(j) {
			left = append(left, j)
			continue
		}
		taken = append(taken, j)
		j.refusal = j.ctx.Err()
		if j.refusal == nil && j.Adds && d.CheckSpace != nil {
			j.refusal = d.CheckSpace()
		}
		if j.refusal == nil {
			before, began := b.size(), clock.Now()
			b.revisions.fresh, b.revisions.lacking = j.reserved.last != 0, false
			j.refusal = j.Decide(b)
			if b.revisions.lacking {
				lacking = append(lacking, j)
			}
			if _, refused := errors.AsType[*wire.Refusal](j.refusal); j.refusal != nil && !refused {
				return taken, append(left, jobs[i+1:]...), nil, j.refusal
			}
			shares.count(j, b.size()-before, clock.Since(began))
		}
		full = j.Alone || b.Full()
	}
	shares.reorder(left)
	return taken, left, lacking, nil
}

func (d *Decider) commit(b *Batch, ahead revisionRange) error {
	entry, err := b.finish()
	if err != nil {
		return err
	}
	accepted, err := d.propose(entry)
	if err != nil {
		return err
	}
	if !accepted {
		return ErrOvertaken
	}
	d.reviewer.note(b.tables)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.demand.note(b, ahead)
	d.revisions = b.committedRevisions()
	return nil
}

// Ago is Leader.Ago. Now is for stamps, and this is for what expires.
func (b *Batch) Ago(age time.Duration) time.Time { return b.leader.Ago(age) }
