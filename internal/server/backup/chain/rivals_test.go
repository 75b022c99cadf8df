package chain

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/server/files"
)

// history adds a point for each epoch in turn, and returns the moment after each.
func history(t *testing.T, r *Repository, epochs ...uint64) (moments []time.Time) {
	last := map[uint64]*Point{}
	for _, epoch := range epochs {
		if last[epoch] == nil {
			last[epoch] = new(Point)
		}
		last[epoch] = add(t, begin(t, r, epoch, 1), last[epoch], step{index: 10, base: 10})
		moments = append(moments, untilOf(last[epoch].Name))
		time.Sleep(2 * time.Millisecond) // names have milliseconds
	}
	return moments
}

func TestOnlyAPointAmongRivalsNeedsItsEpochNamed(t *testing.T) {
	place := newRepository(t)
	// 2 is a rehearsal beside 1, which 3 then replaces. 4 is one beside 3, which 5 replaces.
	moments := history(t, place, 1, 2, 1, 3, 4, 3, 5)
	for _, c := range []struct {
		named   uint64
		at      time.Time
		picked  uint64   // 0 for a refusal
		counted []uint64 // for their revocations
	}{
		{picked: 5, counted: []uint64{1, 2, 3, 4, 5}},
		{named: 5, picked: 5, counted: []uint64{1, 2, 3, 4, 5}},
		{named: 3, picked: 3, counted: []uint64{1, 2, 3, 5}},
		{named: 1, picked: 1, counted: []uint64{1, 3, 4, 5}},
		{named: 2, at: moments[0], picked: 1, counted: []uint64{1, 2, 3, 4, 5}},
		{at: moments[5]},
		{at: moments[2]},
		{named: 5, at: moments[2]},
		{named: 3, at: moments[2]},
		{named: 6},
	} {
		r, err := Open(place.Target)
		must(t, err)
		if err := r.ChooseEpoch(t.Context(), c.named, c.at); (err == nil) != (c.picked != 0) || err != nil && !strings.Contains(err.Error(), "epoch 5, from") {
			t.Errorf("%+v: %v", c, err)
		} else if err == nil {
			picked, _, err := r.Latest(t.Context(), c.at)
			chains, unlisted := r.Chains(t.Context())
			must(t, errors.Join(err, unlisted))
			if picked.Epoch() != c.picked || !slices.EqualFunc(chains, c.counted, func(c *Chain, epoch uint64) bool { return c.Epoch() == epoch }) {
				t.Errorf("%+v: it picks epoch %d, and sees %d chains", c, picked.Epoch(), len(chains))
			}
		}
	}
}

func TestOnlyTheOperatorDeletesALaterEpoch(t *testing.T) {
	r, soon := newRepository(t), time.Now().Add(time.Hour)
	history(t, r, 1, 3, 2)
	own := begin(t, r, 2, 1)
	must(t, own.Prune(t.Context(), soon, 1))
	later, point, err := r.Latest(t.Context(), time.Time{})
	if chains, _ := r.Chains(t.Context()); err != nil || later.Epoch() != 3 || len(chains) != 2 {
		t.Fatalf("pruning has left %d chains: %v", len(chains), err)
	}
	must(t, later.SetHead(t.Context(), point.Name))
	if err := own.CheckNoneLater(t.Context(), soon); !strings.Contains(fmt.Sprint(err), "--drop-epoch 3") {
		t.Errorf("the status would say: %v", err)
	}
	if own.DropEpoch(t.Context(), 2) == nil {
		t.Error("it has dropped its own epoch")
	}
	must(t, errors.Join(own.DropEpoch(t.Context(), 3), own.CheckNoneLater(t.Context(), soon)))
}

// backwards lists in reverse.
type backwards struct{ objects }

func (b backwards) List(ctx context.Context, folder string, visit func(string) error) error {
	var names []string
	err := b.objects.List(ctx, folder, func(name string) error { names = append(names, name); return nil })
	for _, name := range slices.Backward(names) {
		err = errors.Join(err, visit(name))
	}
	return err
}

func TestTheOrderOfAListingDoesNotMatter(t *testing.T) {
	r := newRepository(t)
	r.objects = backwards{r.objects}
	history(t, r, 1, 2)
	latest, _, err := r.Latest(t.Context(), time.Time{})
	key, noKey := NewKey()
	must(t, errors.Join(err, noKey))
	var access Access
	access.Authority, err = key.Recipient().Seal(nil)
	for access.Index = 1; access.Index <= 3; access.Index++ {
		must(t, errors.Join(err, latest.SaveAccess(t.Context(), key.Recipient(), access)))
	}
	if got, err := latest.Access(t.Context(), Keys{key}); err != nil || got.Index != 3 || latest.Epoch() != 2 {
		t.Errorf("it takes epoch %d, and the access %+v: %v", latest.Epoch(), got, err)
	}
}

// busy calls meanwhile before each read.
type busy struct {
	objects
	meanwhile func(name string)
}

func (b busy) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	b.meanwhile(name)
	return b.objects.Get(ctx, name)
}

func TestACheckThatPruningOvertakesEndsAndNamesOnlyRealFaults(t *testing.T) {
	for _, overtakenAt := range []string{"." + KindLog + ".", filesFolder + "/"} {
		for _, lost := range []bool{false, true} {
			c := begin(t, newRepository(t), 1, 1)
			deleted, kept := putFile(t, c.Repository, "deleted"), putFile(t, c.Repository, "kept")
			last := add(t, c, new(Point), step{index: 10, base: 10, runs: [][2]uint64{{10, 10}}, files: []files.Entry{deleted, kept}})
			renew := func() {
				last = add(t, c, last, step{index: 10, base: 10, oldest: last.Number + 1, files: []files.Entry{kept}})
			}
			renew()
			if lost {
				must(t, c.objects.Remove(t.Context(), FileName(kept.Hash)))
			}
			turn := make(chan int, 1)
			turn <- 0
			reader := &Repository{Target: c.Target, objects: busy{c.objects, func(name string) {
				if !strings.Contains(name, overtakenAt) {
					return
				}
				prunings := <-turn
				if prunings < 20 {
					renew()
					_ = errors.Join(c.Prune(t.Context(), time.Now().Add(time.Hour), last.Number-1), c.PruneFiles(t.Context(), func(context.Context, string) (bool, error) { return false, nil }, func(string) {}))
				}
				turn <- prunings + 1
			}}}
			_, err := reader.Check(t.Context())
			if prunings := <-turn; prunings == 0 || prunings >= 20 || lost && fmt.Sprint(err) != FileName(kept.Hash)+" is missing" || !lost && err != nil {
				t.Errorf("overtaken %d times at %q, with a lost file %v: %v", prunings, overtakenAt, lost, err)
			}
		}
	}
}

func TestPruningSparesWhatAnEpochCopiesThatBeginsMeanwhile(t *testing.T) {
	r := newRepository(t)
	own := begin(t, r, 1, 1)
	add(t, own, new(Point), step{index: 10, base: 10})
	photo := putFile(t, r, "photo")
	must(t, own.PruneFiles(t.Context(), func(context.Context, string) (bool, error) {
		add(t, begin(t, r, 2, 1), new(Point), step{index: 10, base: 10, files: []files.Entry{photo}})
		return false, nil
	}, func(string) {}))
	_, err := r.checkFile(t.Context(), photo.Hash)
	must(t, err)
}
