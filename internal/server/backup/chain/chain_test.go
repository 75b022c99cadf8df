package chain

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/internal/server/files"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newRepository(t *testing.T) *Repository {
	r, err := Open(Target{Path: t.TempDir()})
	must(t, err)
	return r
}

func begin(t *testing.T, r *Repository, epoch, index uint64) *Chain {
	c := r.Chain(NameAt(admin.Position{Epoch: epoch, Index: index}))
	key, err := NewKey()
	must(t, err)
	must(t, errors.Join(c.Begin(t.Context()), c.SaveAccess(t.Context(), key.Recipient(), Access{})))
	return c
}

// step describes a point of a cluster with one shard.
type step struct {
	index, base uint64
	runs        [][2]uint64 // each one's first and last index
	partial     bool
	oldest      uint64
	files       []files.Entry
}

func add(t *testing.T, c *Chain, previous *Point, s step) *Point {
	const shard = 2
	p := &Point{Number: previous.Number + 1, Previous: previous.Name, Until: time.Now(), Whole: !s.partial, Oldest: max(s.oldest, 1)}
	p.Indexes = map[replica.ShardID]uint64{shard: s.index}
	if s.base > 0 {
		p.Bases = []Base{{Shard: shard, Index: s.base}}
	}
	var log []byte
	for _, run := range s.runs {
		log = append(log, EncodeRun(shard, run[0], make([][]byte, run[1]+1-run[0]))...)
	}
	var err error
	p.Log, err = c.putBlob(t.Context(), p.Number, KindLog, log)
	must(t, err)
	p.Files, err = c.PutList(t.Context(), p.Number, s.files)
	must(t, errors.Join(err, c.Add(t.Context(), p)))
	return p
}

func putFile(t *testing.T, r *Repository, text string) files.Entry {
	e := files.Entry{Hash: hashOf([]byte(text)), Size: int64(len(text))}
	must(t, r.put(t.Context(), FileName(e.Hash), []byte(text)))
	return e
}

// The chain begins with a base at 10 and ends with one at 40, so its latest point can always be restored.
func TestCheckFindsAGapBeforeAnyPoint(t *testing.T) {
	type runs = [][2]uint64
	for name, c := range map[string]struct {
		steps []step
		want  string
	}{
		"none":                        {[]step{{index: 20, runs: runs{{11, 15}, {16, 20}}}, {index: 30, runs: runs{{21, 30}}}}, ""},
		"between points":              {[]step{{index: 20, runs: runs{{12, 20}}}, {index: 30, runs: runs{{21, 30}}}}, "11 to 11"},
		"between runs":                {[]step{{index: 20, runs: runs{{11, 13}, {16, 20}}}}, "14 to 15"},
		"at a point's end":            {[]step{{index: 20, runs: runs{{11, 18}}}}, "19 to 20"},
		"a whole log":                 {[]step{{index: 20}}, "11 to 20"},
		"before a base":               {[]step{{index: 20, base: 15, runs: runs{{16, 20}}}}, ""},
		"an outage, then a base":      {[]step{{index: 20, partial: true}, {index: 30, base: 20, runs: runs{{21, 30}}}}, ""},
		"an outage, then an old base": {[]step{{index: 20, partial: true}, {index: 30, base: 18, runs: runs{{21, 30}}}}, "19 to 20"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			chain := begin(t, newRepository(t), 1, 1)
			last := add(t, chain, new(Point), step{index: 10, base: 10})
			for _, s := range append(c.steps, step{index: 40, base: 40}) {
				last = add(t, chain, last, s)
			}
			_, err := chain.Check(t.Context())
			said := fmt.Sprint(err)
			named := strings.HasPrefix(said, "increment 2,") && strings.HasSuffix(said, "lacks entries "+c.want+" of shard 2") && !strings.Contains(said, "\n")
			if c.want == "" && err != nil || c.want != "" && !named {
				t.Errorf("the check says: %v", err)
			}
		})
	}
}

// Point 2 is left only for the entries that point 3 needs.
func TestAPrunedBaseIsNoGap(t *testing.T) {
	c := begin(t, newRepository(t), 1, 1)
	p := add(t, c, new(Point), step{index: 10, base: 10})
	p = add(t, c, p, step{index: 20, runs: [][2]uint64{{11, 20}}})
	p = add(t, c, p, step{index: 30, runs: [][2]uint64{{21, 30}}, base: 15, oldest: 2})
	must(t, c.Prune(t.Context(), time.Now().Add(time.Hour), p.Number))
	if checked, err := c.Check(t.Context()); err != nil || checked.Points != 1 {
		t.Errorf("the check counts %d points, and says: %v", checked.Points, err)
	}
}

func TestATwinNeitherMakesNorFillsAGap(t *testing.T) {
	c := begin(t, newRepository(t), 1, 1)
	first := add(t, c, new(Point), step{index: 10, base: 10})
	shorter := add(t, c, first, step{index: 15, runs: [][2]uint64{{11, 15}}})
	longer := add(t, c, first, step{index: 20, runs: [][2]uint64{{11, 20}}})
	next := step{index: 30, runs: [][2]uint64{{21, 30}}}
	add(t, c, longer, next)
	_, err := c.Check(t.Context())
	must(t, err)
	add(t, c, shorter, next)
	if _, err := c.Check(t.Context()); !strings.Contains(fmt.Sprint(err), "lacks entries 16 to 20") {
		t.Errorf("the check says: %v", err)
	}
}

func TestOnlyAFreshStartWithASoundPointAnswersEarlierDamage(t *testing.T) {
	for _, lost := range []string{"a log", "an attachment"} {
		t.Run(lost, func(t *testing.T) {
			r, based := newRepository(t), step{index: 10, base: 10}
			expect := func(when string, passes bool, points int) {
				t.Helper()
				if checked, err := r.Check(t.Context()); (err == nil) != passes || passes && checked.Points != points {
					t.Errorf("%s, the check counts %d points, and says: %v", when, checked.Points, err)
				}
			}
			old, photo := begin(t, r, 1, 1), putFile(t, r, "photo")
			p := add(t, old, add(t, old, new(Point), based), step{index: 11, runs: [][2]uint64{{11, 11}}, files: []files.Entry{photo}})
			name := map[string]string{"a log": old.partName(p.Log.Name, 0), "an attachment": FileName(photo.Hash)}[lost]
			data, err := r.get(t.Context(), name)
			must(t, errors.Join(err, r.objects.Remove(t.Context(), name)))

			add(t, begin(t, r, 2, 1), new(Point), based)
			expect("after a restore", false, 0)
			fresh := begin(t, r, 2, 2)
			p = add(t, fresh, new(Point), step{index: 10, partial: true})
			expect("before the fresh chain is whole", false, 0)
			p = add(t, fresh, p, based)
			expect("once it is", true, 1)
			if checked, _ := r.Check(t.Context()); !strings.Contains(fmt.Sprint(checked.Replaced), name) {
				t.Errorf("the earlier damage is given as: %v", checked.Replaced)
			}
			begin(t, r, 2, 3)
			expect("as yet another begins", true, 1)
			must(t, r.put(t.Context(), name, data))
			expect("with the damage mended", true, 4)
			add(t, fresh, p, step{index: 20})
			expect("with a gap in the fresh chain", false, 0)
		})
	}
}

// An attachment is copied before the list that names it is written.
func TestPruningSparesWhatAnotherEpochIsCopying(t *testing.T) {
	for _, epochs := range [][2]uint64{{1, 2}, {2, 1}} {
		r := newRepository(t)
		own := begin(t, r, epochs[0], 1)
		add(t, own, new(Point), step{index: 10, base: 10})
		add(t, begin(t, r, epochs[1], 1), new(Point), step{index: 10, partial: true})
		photo := putFile(t, r, "photo")
		spared := func() bool {
			must(t, own.PruneFiles(t.Context(), func(context.Context, string) (bool, error) { return false, nil }, func(string) {}))
			_, err := r.checkFile(t.Context(), photo.Hash)
			return err == nil
		}
		if !spared() {
			t.Errorf("epoch %d has deleted an attachment of epoch %d", epochs[0], epochs[1])
		}
		must(t, own.Prune(t.Context(), time.Now().Add(time.Hour), 1))
		if epochs[1] > epochs[0] {
			if !spared() {
				t.Error("the attachment of a later epoch has been pruned")
			}
			must(t, own.DropEpoch(t.Context(), epochs[1]))
		}
		if spared() {
			t.Errorf("the attachment has outlasted the chain of epoch %d", epochs[1])
		}
	}
}

func TestAFileThatIsUploadedAgainAsItIsPrunedDoesNotPassForCopied(t *testing.T) {
	r, err := Open(Target{Path: t.TempDir()})
	must(t, err)
	photo := putFile(t, r, "photo")
	copyAgain := func() error {
		_, err := r.PutFile(t.Context(), photo, func(_ context.Context, to io.Writer) error {
			_, err := io.WriteString(to, "photo")
			return err
		})
		return err
	}
	must(t, r.Chain("1-1").PruneFiles(t.Context(), func(context.Context, string) (bool, error) {
		err = copyAgain()
		return false, nil
	}, func(string) {}))
	if err != nil { // the next point tries again
		must(t, copyAgain())
	}
	_, err = r.checkFile(t.Context(), photo.Hash)
	must(t, err)
}
