package decide

import (
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/codec"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

const (
	// leastSamples is how many records a table needs before it gets a model, and mostSamples how many one is trained on.
	leastSamples = 16
	mostSamples  = 1000
	// leastImport is how many puts a batch needs to replace a model on the spot. Fewer would not pay for its download.
	leastImport = 128
)

// chooseModels opens the model of each table that has new versions. A batch that brings most of a table's records trains one
// on the spot, so that an import is coded well from its start.
func (b *Batch) chooseModels() (err error) {
	for _, g := range b.groups {
		t := g.table
		if len(g.ends) == 0 || t.coder != nil {
			continue
		}
		t.model = t.NewestModel()
		t.coder, err = b.Shard.Model(t.Table, t.model)
		if err == nil && len(t.records) >= leastToTrain(t) {
			err = b.trainOnPuts(t)
		}
		if err != nil {
			return err
		}
		if len(t.records) > 1 {
			t.coder.PrefetchToEncode()
		}
	}
	return nil
}

// leastToTrain returns how many puts say more about a table's records than its model's samples did.
func leastToTrain(t *tableDraft) int {
	if t.model == 0 && t.Review == nil {
		return leastSamples
	}
	return max(leastImport, 2*int(t.Review.GetRecords()))
}

func (b *Batch) trainOnPuts(t *tableDraft) error {
	var puts []record.Update
	for _, g := range b.groups {
		for i := 0; g.table == t && i < len(g.updates); i++ {
			if g.updates[i].Op == record.Put {
				puts = append(puts, g.updates[i])
			}
		}
	}
	first, before := t.model == 0 && t.Review == nil, countRecords(t.Table)
	if len(puts) < leastToTrain(t) || !first && uint64(len(puts)) < before {
		return nil
	}
	var s samples
	count := min(len(puts), mostSamples)
	for i := 0; i < count && !s.full(); i++ {
		put := puts[i*len(puts)/count]
		s.add(record.Record{Key: put.Key, Body: put.Body})
	}
	content := codec.Train(s.records, nil)
	trained, err := codec.Open(content)
	if err != nil {
		return err
	}
	review := &pb.ModelReview{Position: uint64(b.Entry.Position), Versions: t.VersionSum(), Records: uint64(len(puts))}
	usage := s.measure(trained)
	if !first {
		review.Records, review.Logged = review.Records+before, logged(t.Table)
		if present := s.measure(t.coder); content == nil || !usage.gainsOver(present) {
			review.Position, review.Versions, review.Patches = t.Review.GetPosition(), t.Review.GetVersions(), t.Review.GetPatches()
			usage, content = present, nil
		}
	}
	usage.rate(review)
	b.Entry.SetReview(t.Name, review)
	if content != nil {
		t.model, t.coder = t.model+1, trained
		b.Entry.SetModel(t.Name, &pb.Model{Id: t.model, Content: content})
	}
	return nil
}

func countRecords(t *store.Table) (records uint64) {
	for _, g := range t.Live(record.Range{}) {
		records += g.Records
	}
	return records
}

// usage is what some updates came to: puts, and all the others.
type usage struct {
	versions   int
	updates    int
	put, patch struct{ plain, coded int }
}

// add counts a version, and shares its block among its updates by their sizes.
func (u *usage) add(updates []record.Update, block int) {
	total := 0
	for _, update := range updates {
		total += update.Size()
	}
	for _, update := range updates {
		kind := &u.patch
		if update.Op == record.Put {
			kind = &u.put
		}
		kind.plain, kind.coded = kind.plain+update.Size(), kind.coded+int(int64(block)*int64(update.Size())/int64(total))
	}
	u.versions, u.updates = u.versions+1, u.updates+len(updates)
}

func (u *usage) join(other usage) {
	u.versions, u.updates = u.versions+other.versions, u.updates+other.updates
	u.put.plain, u.put.coded = u.put.plain+other.put.plain, u.put.coded+other.put.coded
	u.patch.plain, u.patch.coded = u.patch.plain+other.patch.plain, u.patch.coded+other.patch.coded
}

func (u usage) coded() int { return u.put.coded + u.patch.coded }

// gainsOver reports whether a new model is worth its download, given what the present one makes of the same samples.
func (u usage) gainsOver(present usage) bool {
	return float64(u.coded()) < (1-leastGain)*float64(present.coded())
}

// rate notes in a review what to expect.
func (u usage) rate(review *pb.ModelReview) {
	review.PutRatio, review.PatchRatio = float32(u.put.coded)/float32(max(u.put.plain, 1)), float32(u.patch.coded)/float32(max(u.patch.plain, 1))
}

// expected returns the bytes that the updates would have taken, were they like a review's samples.
func (u usage) expected(review *pb.ModelReview) float64 {
	part := func(plain, coded int, ratio float32) float64 {
		if ratio == 0 {
			return float64(coded)
		}
		return float64(plain) * float64(ratio)
	}
	return part(u.put.plain, u.put.coded, review.GetPutRatio()) + part(u.patch.plain, u.patch.coded, review.GetPatchRatio())
}

// logged returns how many versions a table has had.
func logged(t *store.Table) (versions uint64) {
	for g := range t.Groups() {
		versions += uint64(g.Version - g.Start)
	}
	return versions
}
