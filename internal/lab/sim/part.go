package sim

import (
	"context"
	"fmt"
	"math"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/lab/sim/audit"
	"github.com/grouplog/grouplog/internal/lab/sim/mapping"
	"github.com/grouplog/grouplog/internal/lab/sim/play"
	"github.com/grouplog/grouplog/internal/lab/sim/report"
	"github.com/grouplog/grouplog/internal/lab/sim/tablet"
	"github.com/grouplog/grouplog/internal/lab/sim/workload"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
)

// part prepares and plays a share of the regions and tablets.
type part struct {
	*run
	w        *workload.Workload
	share    workload.Part
	regions  []int
	tablets  []*workload.Tablet
	operator *operator
	routes   tablet.Routes
	pool     exchange.Pool // the connections that syncs outside the window share. None stays open after its step
	dir      string        // holds the SQLite stores
	// schedule generates the window, once.
	schedule func() *play.Window
	// meet returns when every part has called it as often.
	meet func(context.Context) error
	// serverCPU returns what the servers have used so far, where the part can tell.
	serverCPU func() time.Duration

	mu   sync.Mutex // guards left
	left preparation
}

// preparation is what a part brings to time 0, beside the servers' data and the SQLite stores.
type preparation struct {
	SavedBy  string                // on many machines: the run, so that shares of different ones are not mixed
	Memories map[int]tablet.Memory // of the light tablets
	Events   []report.Event        // those before the window

	HistoryWrites int64
	HistoryCPU    time.Duration // of the servers, for those writes and the work that they left behind
}

func newPart(r *run, share workload.Part, o *operator, dir string) *part {
	w := workload.New(r.Scenario)
	p := &part{
		run: r, w: w, share: share, regions: w.Regions(share), tablets: w.TabletsOf(share), operator: o, dir: dir,
		meet:      func(context.Context) error { return nil },
		serverCPU: func() time.Duration { return 0 },
		left:      preparation{Memories: map[int]tablet.Memory{}},
	}
	p.schedule = sync.OnceValue(func() *play.Window {
		defer w.Narrow(share)
		return play.NewWindow(w, p.tablets, p.regions)
	})
	return p
}

// leads reports whether this is the part that does what is done once in a run.
func (p *part) leads() bool { return p.share.Index == 0 }

// thenMeet waits for the other parts, unless the step before has failed.
func (p *part) thenMeet(ctx context.Context, failure error) error {
	if failure != nil {
		return failure
	}
	return p.meet(ctx)
}

// inShare picks a share of this part's tablets, evenly spaced and rounded up.
func (p *part) inShare(t *workload.Tablet, share float64) bool {
	n := float64(t.Index / p.share.Count)
	return math.Ceil((n+1)*share-1e-9) > math.Ceil(n*share-1e-9)
}

func (p *part) hasFullCopy(t *workload.Tablet) bool { return p.inShare(t, p.FullCopies) }

// load returns a tablet as it was left, wanting these patches.
func (p *part) load(t *workload.Tablet, patches []workload.Patch) (*tablet.Tablet, error) {
	claims := auth.Claims{Device: fmt.Sprint("t", t.Index), Write: []string{auth.RegionScope(mapping.Region(t.Held[0].Region))}}
	for _, patch := range slices.Concat(t.Held, t.Need) {
		if scope := auth.RegionScope(mapping.Region(patch.Region)); !slices.Contains(claims.Read, scope) {
			claims.Read = append(claims.Read, scope)
		}
	}
	profile, err := p.operator.profileFor(claims)
	loaded := &tablet.Tablet{Profile: profile, StandardCodec: p.Codec == "zstd", Routes: p.routes, Needs: mapping.Needs(p.w, patches)}
	if p.hasFullCopy(t) {
		loaded.File = filepath.Join(p.dir, claims.Device+".db")
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	loaded.Memory = p.left.Memories[t.Index]
	return loaded, err
}

// forget frees what a light tablet remembered.
func (p *part) forget(t *workload.Tablet) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.left.Memories, t.Index)
}

// syncsAtOnce is how many syncs outside the window a part runs together.
func (p *part) syncsAtOnce() int { return min(32*runtime.GOMAXPROCS(0), p.shareOf(preparationSyncs)) }

// shareOf is this part's share of an allowance that grows with the cluster.
func (p *part) shareOf(perServer int) int {
	return max(4, perServer*len(p.operator.profile.Addresses)/p.share.Count)
}

// survey returns every group of this part's regions, as of now.
func (p *part) survey(ctx context.Context) ([]audit.Copy, error) {
	profile, err := p.operator.officeProfile(fmt.Sprint("survey", p.share.Index))
	if err != nil {
		return nil, err
	}
	defer p.pool.Close()
	var mu sync.Mutex
	var copies []audit.Copy
	err = forEach(ctx, p.syncsAtOnce(), p.regions, func(ctx context.Context, region int) error {
		surveyor := tablet.Tablet{Profile: profile, Routes: p.routes, Needs: mapping.Whole(p.w, region)}
		held, err := surveyor.Sync(ctx, &p.pool)
		if err != nil {
			return fmt.Errorf("survey %s: %w", mapping.Region(region), err)
		}
		mu.Lock()
		defer mu.Unlock()
		for _, need := range surveyor.Needs {
			copies = append(copies, audit.CopyOf(need, held[need.Table]))
		}
		return nil
	})
	return copies, err
}
