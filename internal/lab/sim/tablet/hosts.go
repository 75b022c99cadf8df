package tablet

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/rpc"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/lab/sim/play"
	"github.com/grouplog/grouplog/internal/lab/sim/usage"
)

// Hosts spreads tablets over as many processes as their open files need. Its methods may be called concurrently.
type Hosts struct {
	// Binary must be this same build of grouplog, whose command `sim tablets` calls ServeHost.
	Binary string
	// Files is how many the tablets of one process may have open.
	Files int
	// Profiles, if set, is a folder for the processes' CPU profiles from time 0.
	Profiles string
	// Broke is told of a process that ends before Close.
	Broke func(error)

	mu    sync.Mutex // guards the rest, and the hosts' counts
	all   []*host
	begun bool
}

// host is this end of one process.
type host struct {
	*rpc.Client
	kill  func() error
	meter *usage.Meter
	ended chan struct{}

	files  int
	live   []int
	before time.Duration // its CPU time until time 0
	closed bool
}

// files is how many a tablet may have open. A socket outlives its connection if the link has dropped silently, or its close cannot cross a dark path.
func (j *Job) files() int {
	const connections, perStore = 2, 6
	n, dark := connections, 0
	for drop := range j.Turn.Profile.Drops() {
		if !j.Turn.Tablet.Live && drop.At > play.Timeout {
			break
		} else if drop.Silent {
			n++
		}
	}
	for _, path := range j.Turn.Profile.Paths {
		dark = max(dark, path.DarkSpells())
	}
	if j.File != "" {
		n += perStore
	}
	return n + dark
}

// place finds a process with room for a tablet, or starts one.
func (h *Hosts) place(ctx context.Context, j *Job) (*host, error) {
	files := j.files()
	h.mu.Lock()
	defer h.mu.Unlock()
	at := slices.IndexFunc(h.all, func(p *host) bool { return p.files+files <= h.Files })
	if at < 0 {
		at = len(h.all)
		if err := h.startLocked(ctx); err != nil {
			return nil, fmt.Errorf("start a process for tablets: %w", err)
		}
	}
	p := h.all[at]
	p.files += files
	if j.Turn.Tablet.Live {
		p.live = append(p.live, j.Turn.Tablet.Index)
	}
	return p, nil
}

func (h *Hosts) startLocked(ctx context.Context) error {
	var complaints bytes.Buffer
	cmd := exec.Command(h.Binary, "sim", "tablets")
	cmd.Stderr = &complaints
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	if err := cmp.Or(inErr, outErr, ctx.Err()); err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	p := &host{Client: rpc.NewClient(pipes{out, in}), kill: cmd.Process.Kill, meter: usage.NewMeter(func() int { return cmd.Process.Pid }), ended: make(chan struct{})}
	number := len(h.all)
	h.all = append(h.all, p)
	running, stop := context.WithCancel(context.Background())
	go p.meter.Run(running)
	go func() {
		defer close(p.ended)
		err := cmd.Wait()
		stop()
		h.mu.Lock()
		closed := p.closed
		h.mu.Unlock()
		if !closed {
			h.Broke(fmt.Errorf("a process of tablets has ended (%v): %.2000s", err, bytes.TrimSpace(complaints.Bytes()))) //nolint:errorlint // it may be nil
		}
	}()
	if h.begun {
		return h.profile(ctx, p, number)
	}
	return nil
}

func (h *Hosts) profile(ctx context.Context, p *host, number int) error {
	if h.Profiles == "" {
		return nil
	}
	return p.call(ctx, "Profile", filepath.Join(h.Profiles, fmt.Sprint("tablets", number, ".pprof")), new(None))
}

// call leaves it to Broke to say why a process has gone, which is better than a broken pipe.
func (p *host) call(ctx context.Context, method string, argument, result any) error {
	select {
	case call := <-p.Go("Host."+method, argument, result, nil).Done:
		if call.Error == nil || errors.As(call.Error, new(rpc.ServerError)) {
			return call.Error
		}
		const lastWords = 5 * time.Second
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(lastWords):
			return fmt.Errorf("call a process of tablets: %w", call.Error)
		}
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (h *Hosts) each(do func(*host) error) error {
	var group errgroup.Group
	h.mu.Lock()
	for _, p := range h.all {
		group.Go(func() error { return do(p) })
	}
	h.mu.Unlock()
	return group.Wait()
}

func (h *Hosts) callEach(ctx context.Context, method string, argument any) error {
	return h.each(func(p *host) error { return p.call(ctx, method, argument, new(None)) })
}

// Play plays a reconnect. An error is the simulator's, and not the tablet's.
func (h *Hosts) Play(ctx context.Context, j *Job) (*Outcome, error) {
	p, err := h.place(ctx, j)
	if err != nil {
		return nil, err
	}
	outcome := new(Outcome)
	if err := p.call(ctx, "Play", j, outcome); err != nil {
		return nil, err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	p.files -= j.files()
	return outcome, nil
}

// Connect starts a live tablet, which stays until Stop, and gives it a while to get up to date.
func (h *Hosts) Connect(ctx context.Context, j *Job) error {
	p, err := h.place(ctx, j)
	if err != nil {
		return err
	}
	return p.call(ctx, "Connect", j, new(None))
}

// AwaitConnected fails if a live tablet does not get up to date in time.
func (h *Hosts) AwaitConnected(ctx context.Context) error {
	return h.callEach(ctx, "AwaitConnected", None{})
}

// Begin tells the live tablets of time 0, before it. Usage counts from now.
func (h *Hosts) Begin(ctx context.Context, zero time.Time) (err error) {
	h.mu.Lock()
	h.begun = true
	for number, p := range h.all {
		p.before, err = p.meter.Sample().CPU, errors.Join(err, h.profile(ctx, p, number))
	}
	h.mu.Unlock()
	return errors.Join(err, h.callEach(ctx, "Begin", zero))
}

// EndUploads waits until the live tablets' edits are answered. They write nothing after that.
func (h *Hosts) EndUploads(ctx context.Context) error { return h.callEach(ctx, "EndUploads", None{}) }

// AwaitQuiet waits until the live tablets have had their chance to get all that has been written.
func (h *Hosts) AwaitQuiet(ctx context.Context) error { return h.callEach(ctx, "AwaitQuiet", None{}) }

// Usage returns what the processes have used together, and how many there are.
func (h *Hosts) Usage() (total usage.Usage, processes int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, p := range h.all {
		used := p.meter.Sample()
		total.CPU, total.PeakRSS = total.CPU+used.CPU-p.before, total.PeakRSS+used.PeakRSS
	}
	return total, len(h.all)
}

// Stop ends the live tablets. collect is called concurrently.
func (h *Hosts) Stop(ctx context.Context, collect func(*Outcome)) error {
	if err := h.callEach(ctx, "Halt", None{}); err != nil {
		return err
	}
	return h.each(func(p *host) error {
		var group errgroup.Group
		group.SetLimit(runtime.GOMAXPROCS(0))
		for _, index := range p.live {
			group.Go(func() error {
				outcome := new(Outcome)
				err := p.call(ctx, "Stop", index, outcome)
				if err == nil {
					collect(outcome)
				}
				return err
			})
		}
		return group.Wait()
	})
}

// Close ends the processes. It may be called again.
func (h *Hosts) Close() {
	const toWriteProfile = 2 * time.Second
	_ = h.each(func(p *host) error { // nothing here fails
		h.mu.Lock()
		p.closed = true
		h.mu.Unlock()
		_ = p.Close() // it may have ended
		select {
		case <-p.ended:
		case <-time.After(toWriteProfile):
			_ = p.kill() // likewise
			<-p.ended
		}
		return nil
	})
}
