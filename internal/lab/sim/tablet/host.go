package tablet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/rpc"
	"os"
	"runtime/pprof"
	"slices"
	"sync"
	"time"

	"github.com/grouplog/grouplog/internal/lab/sim/link"
	"github.com/grouplog/grouplog/internal/lab/sim/play"
	"github.com/grouplog/grouplog/internal/tablet/device"
)

const (
	// connectTurn is how long a live tablet holds up the next one's first connection.
	connectTurn = 5 * time.Second
	// connectPatience is how long the window waits for one more tablet to get in. Those left out then show in the waits.
	connectPatience = 30 * time.Second
	// liveQuiet without news shows that no more will come: a tablet would have noticed a dead connection by then.
	liveQuiet = device.DefaultLiveSilence + 2*time.Second
	livePoll  = 100 * time.Millisecond
)

// Host is a process that plays many tablets for Hosts, which calls its methods through net/rpc.
type Host struct {
	ctx  context.Context
	fail func(error) // ends the process

	mu   sync.Mutex
	live map[int]*Live // by index
}

// None is the argument or the result of a method that has none.
type None struct{}

type pipes struct {
	io.Reader
	io.WriteCloser
}

// ServeHost is the other end of Hosts. It returns when in ends, or with the reason why its tablets' results would be wrong.
func ServeHost(ctx context.Context, in io.Reader, out io.WriteCloser) error {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	defer pprof.StopCPUProfile()
	server := rpc.NewServer()
	if err := server.Register(&Host{ctx: ctx, fail: end, live: map[int]*Live{}}); err != nil {
		return err
	}
	// ServeConn would return only once its calls have. Both end with the process.
	calls, relay := io.Pipe()
	go server.ServeConn(pipes{calls, out})
	go func() { _, err := io.Copy(relay, in); end(cmp.Or(err, io.EOF)) }()
	<-ctx.Done()
	if err := context.Cause(ctx); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

// Play plays a reconnect.
func (h *Host) Play(j *Job, outcome *Outcome) error {
	j.exhausted = h.fail
	*outcome = j.Play(h.ctx)
	return context.Cause(h.ctx)
}

// Connect starts a live tablet, and gives it a while to get up to date.
func (h *Host) Connect(j *Job, _ *None) error {
	j.exhausted = h.fail
	l, err := j.GoLive(h.ctx)
	if err != nil {
		return fmt.Errorf("tablet %d: %w", j.Turn.Tablet.Index, err)
	}
	h.mu.Lock()
	h.live[j.Turn.Tablet.Index] = l
	h.mu.Unlock()
	l.awaitConnected(h.ctx, connectTurn)
	return nil
}

func (h *Host) all() (all []*Live) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, l := range h.live {
		all = append(all, l)
	}
	return all
}

// AwaitConnected fails if a live tablet does not get up to date in time.
func (h *Host) AwaitConnected(None, *None) error {
	if slices.ContainsFunc(h.all(), func(l *Live) bool { return !l.awaitConnected(h.ctx, connectPatience) }) {
		return errors.New("some live tablets cannot connect")
	}
	return nil
}

// Begin tells the live tablets of time 0.
func (h *Host) Begin(zero time.Time, _ *None) error {
	for _, l := range h.all() {
		l.Begin(zero)
	}
	return nil
}

// Profile writes a CPU profile of the rest of the process's life.
func (h *Host) Profile(path string, _ *None) error {
	file, err := os.Create(path) // the end of the process closes it
	if err != nil {
		return err
	}
	return pprof.StartCPUProfile(file)
}

// await waits until every live tablet has failed or is ready, but no longer than a reconnect may take.
func (h *Host) await(ready func(LiveState) bool) {
	all, busy := h.all(), func(l *Live) bool { s := l.State(); return !s.Ended && !ready(s) }
	for deadline := time.Now().Add(play.Timeout); slices.ContainsFunc(all, busy) && time.Now().Before(deadline); {
		if !link.SleepUntil(h.ctx, time.Now().Add(livePoll)) {
			return
		}
	}
}

// EndUploads waits until the live tablets' edits are answered, and fails those whose edits are not.
func (h *Host) EndUploads(None, *None) error {
	h.await(func(s LiveState) bool { return s.Unanswered == 0 })
	var ending sync.WaitGroup
	for _, l := range h.all() {
		ending.Go(func() { l.EndUploads(h.ctx) })
	}
	ending.Wait()
	return context.Cause(h.ctx)
}

// AwaitQuiet waits until the live tablets are up to date, and no more changes will come.
func (h *Host) AwaitQuiet(None, *None) error {
	news := time.Now()
	h.await(func(s LiveState) bool {
		if s.LastNews.After(news) {
			news = s.LastNews
		}
		return s.UpToDate && time.Since(news) > liveQuiet
	})
	return context.Cause(h.ctx)
}

// Halt ends all live tablets at one instant. Stopping them one by one takes seconds, in which the rest would run beside a fleet that hangs up.
func (h *Host) Halt(None, *None) error {
	for _, l := range h.all() {
		l.halt()
	}
	return context.Cause(h.ctx)
}

// Stop ends a live tablet.
func (h *Host) Stop(index int, outcome *Outcome) error {
	h.mu.Lock()
	l := h.live[index]
	delete(h.live, index)
	h.mu.Unlock()
	*outcome = l.Stop()
	return context.Cause(h.ctx)
}
