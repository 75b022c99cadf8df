package backup_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/longtest"
	"github.com/grouplog/grouplog/internal/server/backup"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
)

func salvage(t *testing.T, site *devicetest.Site, edit func(*pki.Authority), names ...string) (ids map[string]int, _ *backup.Losses, _ error) {
	former, err := pki.LoadAuthority(site.Dir())
	must(t, err)
	edit(former)
	survivors, err := backup.NewSurvivors(former, names)
	must(t, err)
	dir := t.TempDir()
	if err := survivors.Isolate(site.Ctx); err != nil {
		return nil, nil, err
	}
	b, losses, err := survivors.Salvage(site.Ctx, dir, backup.NoContinuous)
	if err != nil {
		return nil, nil, err
	}
	return copies(t, b, dir), losses, nil
}

// loseAmidMoves loses two of three nodes, of which one has reached the survivor for longer than the other. It returns the records that are gone.
func loseAmidMoves(t *testing.T, zones ...string) (gone []string, _ *backup.Losses) {
	const records = 24
	site := devicetest.SiteOf(t, localcluster.ForTest(t, localcluster.Options{Nodes: 3, Shards: 6, Partitionable: true, Node: func(i int) localcluster.NodeOptions {
		return localcluster.NodeOptions{Zone: zones[i]}
	}}))
	must(t, errors.Join(site.Stop(2), site.Start(2), site.WaitSettled(site.Ctx))) // so that it leads nothing for a while
	keepMoving(t, site, records)
	time.Sleep(time.Second)
	must(t, site.Cut(0, 2))
	time.Sleep(700 * time.Millisecond)
	must(t, errors.Join(site.Cut(1, 2), site.Kill(0), site.Kill(1)))
	ids, losses, err := salvage(t, site, func(*pki.Authority) {}, "n3")
	must(t, err)
	for i := range records {
		if ids[fmt.Sprint(i)] == 0 {
			gone = append(gone, fmt.Sprint(i))
		}
	}
	return gone, losses
}

func TestASurvivingSiteHasNoStepOfAMoveWithoutTheOneBefore(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	if gone, losses := loseAmidMoves(t, "lost/a", "lost/b", "left/a"); gone != nil || len(losses.Lost)+len(losses.Doubts) > 0 || len(losses.Shards) != 7 {
		t.Errorf("%v are gone, and it says %+v", gone, losses)
	}
}

// Which moves are torn is left to chance here. The tests of package mend tear them at will.
func TestSurvivorsThatAreNoSiteLoseNoMovingRecord(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	if gone, losses := loseAmidMoves(t, "", "", ""); gone != nil || losses.Lost != nil {
		t.Errorf("%v are gone, and it says %q", gone, losses.Lost)
	}
}

func TestSalvageRefusesWhileThereIsAnotherWayOrWithoutTheCAsKey(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	site := devicetest.NewSite(t, 3)
	refuses := func(why string, edit func(*pki.Authority), names ...string) {
		t.Helper()
		if _, _, err := salvage(t, site, edit, names...); err == nil || !strings.Contains(err.Error(), why) {
			t.Errorf("where %s, it says: %v", why, err)
		}
	}
	asItIs := func(*pki.Authority) {}
	refuses("n1 is still running", asItIs, "n2", "n3")
	must(t, site.Kill(0))
	refuses("every shard has a quorum", asItIs, "n2", "n3")
	site.Write("north", put("order", "still served", "p"))
	must(t, site.Kill(1))
	refuses("every survivor must be running", asItIs, "n2", "n3")
	refuses("the key of the cluster's present CA", func(a *pki.Authority) {
		other, err := pki.NewAuthority("", 1, 1, nil)
		must(t, err)
		a.Roots.Old, a.Roots.Current = new(a.Roots.Current), other.Roots.Current
	}, "n3")
	// It has crashed too, and has had no quorum since.
	must(t, errors.Join(site.Kill(2), site.Start(2)))
	site.Eventually("it is up", func() bool {
		_, err := site.Status(site.Ctx)
		return err == nil
	})
	if ids, _, err := salvage(t, site, asItIs, "n3"); ids["still served"] != 1 {
		t.Errorf("the survivor has %v: %v", ids, err)
	}
}
