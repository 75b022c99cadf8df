package decide

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/base/longlock"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/codec"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// A leader reviews its tables' models in the background. It trains again when a table has outgrown its samples, has had enough
// patches to pay for a new model, or has drifted. And it audits a model once the log has been trimmed past its last review: one that holds text
// which no live record has is replaced. journal/models.md has the reasons.
const (
	growth        = 8 // of a table's records or patches, between trainings
	leastPatches  = 48
	enoughPatches = 200
	// A table has drifted if so many updates take this many times the bytes expected.
	driftUpdates, driftRatio = 256, 1.5
	// Every tablet downloads a new model, so it must save this share. The saving is measured on its training samples, which overstates it.
	leastGain = 0.12
)

// auditing says whether a review looks for deleted text.
type auditing int

const (
	noAudit auditing = iota
	auditIfDue
	auditNow // for an erasure
)

type reviewer struct {
	reviewing longlock.Mutex // one table at a time

	mu      sync.Mutex
	usage   map[record.Table]usage // since each table's last look for drift
	written map[record.Table]int   // updates since each table was last looked at
}

// note counts the updates of a batch that has committed.
func (r *reviewer) note(tables map[record.Table]*tableDraft) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.usage == nil {
		r.usage, r.written = map[record.Table]usage{}, map[record.Table]int{}
	}
	for name, t := range tables {
		if t.coder != nil {
			r.written[name] += t.usage.updates
			t.usage.join(r.usage[name])
			r.usage[name] = t.usage
		}
	}
}

// take returns the table that has had the most updates, of those written since they were last taken.
func (r *reviewer) take() (busiest record.Table, updates int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for name, count := range r.written {
		if count > updates {
			busiest, updates = name, count
		}
	}
	delete(r.written, busiest)
	return busiest, updates
}

// recent returns a table's usage since its last look for drift. If that is enough for a look, it starts afresh.
func (r *reviewer) recent(name record.Table) usage {
	r.mu.Lock()
	defer r.mu.Unlock()
	u := r.usage[name]
	if u.updates >= driftUpdates {
		delete(r.usage, name)
	}
	return u
}

func (u usage) drifted(review *pb.ModelReview) bool {
	return u.updates >= driftUpdates && float64(u.coded()) > driftRatio*u.expected(review)
}

// wasteEach estimates the bytes that each version would save if the model were trained on its patches. Patches that fit a model
// take up to twice the share of their plain size that records do.
func (u usage) wasteEach(review *pb.ModelReview) float64 {
	coded, fitting := float64(u.patch.coded), 2*float64(review.PutRatio)*float64(u.patch.plain)
	return max(leastGain*coded, coded-fitting) / float64(max(u.versions, 1))
}

// ReviewBusiest looks at the table that has been written most since its last look.
// It reports whether there was one.
func (d *Decider) ReviewBusiest(ctx context.Context) (bool, error) {
	name, updates := d.reviewer.take()
	if updates == 0 {
		return false, nil
	}
	return true, d.reviewAgain(ctx, name, noAudit)
}

// ReviewModels looks at every table, and audits those that are due. pause, if not nil, runs before each.
func (d *Decider) ReviewModels(ctx context.Context, pause func()) error {
	names, err := d.shard.Tables()
	for i := 0; i < len(names) && err == nil; i++ {
		if pause != nil {
			pause()
		}
		err = d.reviewAgain(ctx, names[i], auditIfDue)
	}
	return err
}

// reviewAgain starts afresh if a compaction or a trim overtakes it.
func (d *Decider) reviewAgain(ctx context.Context, name record.Table, audit auditing) error {
	d.reviewer.reviewing.Lock()
	defer d.reviewer.reviewing.Unlock()
	err := store.ErrGone
	for attempt := 0; attempt < maxAttempts && errors.Is(err, store.ErrGone); attempt++ {
		err = cmp.Or(ctx.Err(), d.review(ctx, name, audit))
	}
	return err
}

func (d *Decider) review(ctx context.Context, name record.Table, audit auditing) error {
	t, position, err := d.shard.Table(name)
	if err != nil {
		return err
	}
	review := cmp.Or(proto.CloneOf(t.Review), new(pb.ModelReview))
	// The released dictionaries hold whole records, and go only once the table has a model.
	replace := t.NewestModel() == 0 && t.HasDictionaries()
	audited := false
	if audit != noAudit && t.NewestModel() > 0 && t.VersionSum() != review.Versions {
		audited, err = d.shard.Trimmed(record.Position(review.Position))
		audited = audited || audit == auditNow && err == nil
		if audited {
			replace, err = d.holdsDeletedText(t)
		}
		if err != nil {
			return err
		}
	}
	records, versions := countRecords(t), logged(t)
	outgrown := records >= max(leastSamples, growth*review.Records)
	// Every reader of the table downloads a new model. So training waits until the old model has wasted a model's size in bytes for each reader.
	recent, since := d.reviewer.recent(name), versions-min(review.Logged, versions)
	paysOff := float64(since)*recent.wasteEach(review) > float64(len(t.StoredModel(t.NewestModel()).GetContent()))
	// The last term spaces out the tries for a table whose patches the samples miss.
	patched := records >= leastSamples && review.Patches < enoughPatches && paysOff && since >= max(leastPatches, growth*review.Patches, review.Logged/2)

	var model *pb.Model
	if recent.drifted(review) || replace || outgrown || patched {
		review.Records, review.Logged = records, versions
		model, err = d.train(t.ForOneReader(), review, replace)
		if err != nil {
			return err
		}
	} else if !audited {
		return nil
	}
	if audited || model != nil {
		review.Position, review.Versions = uint64(position), t.VersionSum()
	}
	return d.Do(ctx, Job{Region: name.Region, Alone: true, Decide: func(b *Batch) error {
		now, err := b.table(name)
		if err != nil || now.NewestModel() != t.NewestModel() {
			return err
		}
		b.Entry.SetReview(name, review)
		if model != nil {
			b.Entry.SetModel(name, model)
		}
		return nil
	}})
}

func (d *Decider) holdsDeletedText(t *store.Table) (bool, error) {
	model, err := d.shard.Model(t, t.NewestModel())
	if err != nil {
		return false, err
	}
	audit := model.Audit()
	for _, g := range t.Live(record.Range{}) {
		if audit.Passed() {
			break
		}
		err := d.shard.Scan(t, g, g.Range, func(r record.Record) error {
			audit.Add(r)
			if audit.Passed() {
				return io.EOF
			}
			return nil
		})
		if err != nil {
			return false, err
		}
	}
	return !audit.Passed(), nil
}

// train returns the table's next model, or nil if the present one may stay and is nearly as good. It notes its findings in review.
func (d *Decider) train(t *store.Table, review *pb.ModelReview, replace bool) (*pb.Model, error) {
	s, err := sample(d.shard, t)
	if err != nil {
		return nil, err
	}
	present, err := d.shard.Model(t, t.NewestModel())
	if err != nil {
		return nil, err
	}
	next := &pb.Model{Id: t.NewestModel() + 1, Content: codec.Train(s.records, s.patches)}
	trained, err := codec.Open(next.Content)
	if err != nil {
		return nil, err
	}
	before, after := s.measure(present), s.measure(trained)
	review.Patches = uint64(len(s.patches))
	if !replace && !after.gainsOver(before) {
		before.rate(review)
		return nil, nil
	}
	after.rate(review)
	return next, nil
}
