// Package rendezvous keeps the machines of one run in step, and ends them all when one fails.
//
// One machine runs a Hub, and each of the others is a Member, which reaches it over HTTP. Members get the run's plan, arrive at named steps,
// wait until enough have arrived, and hand in files. Each call can be repeated, so a broken connection costs only time.
package rendezvous

import (
	"cmp"
	"context"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"
)

const (
	// Patience is how long a member or the hub may be silent before the other ends the run. One that can still speak ends it at once.
	Patience = 30 * time.Second
	// Absence replaces it while a member may be away, and bounds the wait for a hub that has yet to start.
	Absence = 10 * time.Minute
	// pollTime is how long the hub holds a call that waits.
	pollTime = 2 * time.Second
	// farewell is how long the hub stays for the members to hear of the end, and a member tries to tell of its failure.
	farewell = 10 * time.Second
)

// call is all that a member may say. Only its name and instance are required.
type call struct {
	Name, Instance string
	Joins, Leaves  bool
	MayBeAway      *bool
	Failure        string

	Step    string
	Arrives bool
	Note    string // with its arrival
	Count   int    // the arrivals that it waits for
}

type answer struct {
	Now     time.Time
	Plan    []byte // for one that joins
	Refusal string // of this member alone
	Met     *Meeting
	Ended   bool
	Failure string // that has ended the run
}

// Meeting is a step at which enough have arrived.
type Meeting struct {
	At    time.Time         // of the last arrival that it needed, by the hub's clock
	Notes map[string]string // by member
}

type step struct {
	notes    map[string]string
	arrivals []time.Time
}

type membership struct {
	instance        string
	heard           time.Time
	mayBeAway, gone bool
}

// Hub is the middle of a run. Its methods may be called concurrently.
type Hub struct {
	HubOptions
	server  http.Server
	files   *os.Root
	running sync.WaitGroup
	stop    context.CancelFunc

	mu      sync.Mutex    // guards the rest
	changed chan struct{} // is closed and replaced
	members map[string]*membership
	steps   map[string]*step
	ended   bool
	failure string
}

// HubOptions describe a run.
type HubOptions struct {
	Secret string   // that members must know
	Names  []string // of those that may join
	Plan   []byte
	Dir    string // for the files that they hand in
	// Failed is told of the first member that fails or falls silent.
	Failed func(error)
}

// NewHub serves on a listener until Close.
func NewHub(listener net.Listener, o HubOptions) (*Hub, error) {
	files, err := os.OpenRoot(o.Dir)
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	h := &Hub{HubOptions: o, files: files, changed: make(chan struct{}), members: map[string]*membership{}, steps: map[string]*step{}}
	routes := http.NewServeMux()
	routes.HandleFunc("POST /call", h.serveCall)
	routes.HandleFunc("PUT /files/{name}", h.serveFile)
	h.server.ReadHeaderTimeout = Patience
	h.server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte(o.Secret)) == 0 {
			http.Error(w, "it has other keys than this machine", http.StatusForbidden)
			return
		}
		routes.ServeHTTP(w, r)
	})
	var ctx context.Context
	ctx, h.stop = context.WithCancel(context.Background())
	h.running.Go(func() { h.watch(ctx) })
	h.running.Go(func() {
		if err := h.server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			o.Failed(err)
		}
	})
	return h, nil
}

func (h *Hub) watch(ctx context.Context) {
	for ticks := time.Tick(time.Second); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		h.mu.Lock()
		for name, m := range h.members {
			if silent := time.Since(m.heard); !m.gone && silent > patience(m.mayBeAway) {
				m.gone = true
				h.failLocked(fmt.Sprintf("%s: it has been silent for %v, so it was killed, ran out of memory or is cut off", name, silent.Round(time.Second)))
			}
		}
		h.mu.Unlock()
	}
}

func patience(mayBeAway bool) time.Duration {
	if mayBeAway {
		return Absence
	}
	return Patience
}

func (h *Hub) failLocked(failure string) {
	if !h.ended {
		h.ended, h.failure = true, failure
		h.Failed(errors.New(failure))
	}
	h.announceLocked()
}

func (h *Hub) announceLocked() {
	close(h.changed)
	h.changed = make(chan struct{})
}

// awaitLocked reports whether ready has come true before ctx ended.
func (h *Hub) awaitLocked(ctx context.Context, ready func() bool) bool {
	for !ready() && ctx.Err() == nil {
		changed := h.changed
		h.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		h.mu.Lock()
	}
	return ready()
}

func (h *Hub) serveCall(w http.ResponseWriter, r *http.Request) {
	var c call
	if err := json.NewDecoder(r.Body).Decode(&c); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), pollTime)
	defer cancel()
	_ = json.NewEncoder(w).Encode(h.answer(ctx, c)) // the member asks again
}

func (h *Hub) answer(ctx context.Context, c call) (a answer) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if refusal := h.admitLocked(c); refusal != "" {
		return answer{Refusal: refusal}
	}
	if c.Joins {
		a.Plan = h.Plan
	}
	if c.Arrives {
		h.arriveLocked(c.Name, c.Step, c.Note)
	}
	if c.Count > 0 {
		h.awaitLocked(ctx, func() bool { return h.ended || h.metLocked(c.Step, c.Count) != nil })
		a.Met = h.metLocked(c.Step, c.Count)
	}
	a.Now, a.Ended, a.Failure = time.Now(), h.ended, h.failure
	return a
}

// admitLocked notes what a call says of its member, or returns why it is refused.
func (h *Hub) admitLocked(c call) (refusal string) {
	m := h.members[c.Name]
	switch {
	case m != nil && m.instance == c.Instance:
	case !c.Joins:
		return "it leads another run now, or another machine has taken this one's place"
	case !slices.Contains(h.Names, c.Name):
		return "its run has no " + c.Name
	case m != nil && !m.mayBeAway:
		return c.Name + " has joined its run already"
	default:
		m = &membership{instance: c.Instance, mayBeAway: m != nil}
		h.members[c.Name] = m
	}
	m.heard, m.gone, m.mayBeAway = time.Now(), m.gone || c.Leaves, *cmp.Or(c.MayBeAway, &m.mayBeAway)
	if c.Leaves {
		h.failLocked(c.Name + ": " + cmp.Or(c.Failure, "it has left before the end"))
	}
	return ""
}

func (h *Hub) arriveLocked(member, name, note string) {
	s := cmp.Or(h.steps[name], &step{notes: map[string]string{}})
	if _, again := s.notes[member]; !again {
		h.steps[name], s.notes[member], s.arrivals = s, note, append(s.arrivals, time.Now())
		h.announceLocked()
	}
}

func (h *Hub) metLocked(name string, count int) *Meeting {
	s := h.steps[name]
	if s == nil || len(s.arrivals) < count {
		return nil
	}
	return &Meeting{s.arrivals[count-1], maps.Clone(s.notes)}
}

func (h *Hub) serveFile(w http.ResponseWriter, r *http.Request) {
	file, err := h.files.Create(r.PathValue("name"))
	if err == nil {
		_, err = io.Copy(file, r.Body)
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
	}
}

// Arrive counts the hub itself in at a step.
func (h *Hub) Arrive(step, note string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.arriveLocked("", step, note)
}

// Await waits until so many have arrived at a step.
func (h *Hub) Await(ctx context.Context, step string, count int) (*Meeting, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.awaitLocked(ctx, func() bool { return h.metLocked(step, count) != nil }) {
		return nil, context.Cause(ctx)
	}
	return h.metLocked(step, count), nil
}

// Absent names those that have yet to join.
func (h *Hub) Absent() []string {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(h.Names), func(name string) bool { return h.members[name] != nil })
}

// Close ends the run, well or with a failure, and gives the members a moment to hear of that.
func (h *Hub) Close(failure error) {
	ctx, cancel := context.WithTimeout(context.Background(), farewell)
	defer cancel()
	h.mu.Lock()
	if !h.ended && failure != nil {
		h.failure = "the lead: " + failure.Error()
	}
	h.ended = true
	h.announceLocked()
	h.awaitLocked(ctx, func() bool {
		return !slices.ContainsFunc(slices.Collect(maps.Values(h.members)), func(m *membership) bool { return !m.gone })
	})
	h.mu.Unlock()
	h.stop()
	_, _ = h.server.Shutdown(ctx), h.server.Close() // nothing more is owed to anyone
	h.running.Wait()
	_ = h.files.Close() // it is only a folder
}
