package rendezvous

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/grouplog/grouplog/internal/lab/sim/link"
)

const retryPause = 250 * time.Millisecond

// MemberOptions say how a machine joins a run.
type MemberOptions struct {
	Address, Secret, Name string
	// ClockError is how far this machine's clock may be from the hub's.
	ClockError time.Duration
	// Failed is told if the run fails, or the hub falls silent.
	Failed func(error)
	// Dial, if set, replaces TCP.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
}

// Member is one machine's end of a run. Its methods may be called concurrently.
type Member struct {
	MemberOptions
	Plan []byte

	instance  string
	client    http.Client
	mayBeAway atomic.Bool
	stop      context.CancelFunc
	ended     chan struct{}
}

// Join waits for the hub to start, and enters its run. The caller must Leave.
func Join(ctx context.Context, o MemberOptions) (*Member, error) {
	m := &Member{MemberOptions: o, instance: rand.Text(), ended: make(chan struct{})}
	m.client.Transport = &http.Transport{DialContext: o.Dial}
	a, err := m.call(ctx, call{Joins: true}, Absence)
	m.Plan = a.Plan
	if err == nil {
		err = m.checkClock(ctx)
	}
	if err != nil {
		m.tell(err)
		return nil, err
	}
	ctx, m.stop = context.WithCancel(ctx)
	go m.watch(ctx)
	return m, nil
}

func (m *Member) checkClock(ctx context.Context) error {
	sent := time.Now()
	a, err := m.call(ctx, call{}, Patience)
	if off := max(sent.Sub(a.Now), time.Until(a.Now)); err == nil && off > m.ClockError {
		return fmt.Errorf("this machine's clock is %v off the lead's, and must be within %v", off.Round(time.Millisecond), m.ClockError)
	}
	return err
}

// watch waits at a step at which nobody arrives. So the hub hears of this member, and this member of the end.
func (m *Member) watch(ctx context.Context) {
	defer close(m.ended)
	for a := (answer{}); !a.Ended; {
		var err error
		a, err = m.call(ctx, call{Count: 1}, patience(m.mayBeAway.Load()))
		if err != nil {
			if ctx.Err() == nil {
				m.Failed(err)
			}
			return
		}
	}
}

// refusal is an answer that another try would not change.
type refusal struct{ error }

func (m *Member) call(ctx context.Context, c call, patience time.Duration) (a answer, err error) {
	c.Name, c.Instance = m.Name, m.instance
	body, err := json.Marshal(c)
	if err != nil {
		return a, err
	}
	err = m.persist(ctx, patience, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, Patience/2)
		defer cancel()
		return m.request(ctx, http.MethodPost, "/call", bytes.NewReader(body), &a)
	})
	switch {
	case err != nil:
		return a, err
	case a.Refusal != "":
		return a, fmt.Errorf("the lead at %s refuses this machine: %s", m.Address, a.Refusal)
	case a.Failure != "":
		return a, fmt.Errorf("the run has failed on %s", a.Failure)
	}
	return a, nil
}

func (m *Member) persist(ctx context.Context, patience time.Duration, try func(context.Context) error) error {
	for deadline := time.Now().Add(patience); ; {
		err := try(ctx)
		if err == nil {
			return nil
		}
		if errors.As(err, new(refusal)) || time.Now().After(deadline) || !link.SleepUntil(ctx, time.Now().Add(retryPause)) {
			return fmt.Errorf("call the lead at %s: %w", m.Address, err)
		}
	}
}

func (m *Member) request(ctx context.Context, method, path string, body io.Reader, result any) error {
	request, err := http.NewRequestWithContext(ctx, method, "http://"+m.Address+path, body)
	if err != nil {
		return refusal{err}
	}
	request.Header.Set("Authorization", m.Secret)
	response, err := m.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	switch {
	case response.StatusCode != http.StatusOK:
		return refusal{fmt.Errorf("%.200s", bytes.TrimSpace(text))}
	case err != nil || result == nil:
		return err
	}
	return json.Unmarshal(text, result)
}

// Arrive counts this member in at a step, once however often it is called. Those who wait there get the note.
func (m *Member) Arrive(ctx context.Context, step, note string) error {
	_, err := m.call(ctx, call{Step: step, Arrives: true, Note: note}, patience(m.mayBeAway.Load()))
	return err
}

// Await waits until so many have arrived at a step.
func (m *Member) Await(ctx context.Context, step string, count int) (*Meeting, error) {
	if count == 0 {
		return new(Meeting), nil
	}
	for {
		a, err := m.call(ctx, call{Step: step, Count: count}, patience(m.mayBeAway.Load()))
		if err != nil || a.Met != nil {
			return a.Met, err
		} else if a.Ended {
			return nil, fmt.Errorf("the run has ended before the step %s", step)
		}
	}
}

// MayBeAway says whether this machine may now be cut off, or lose power and join again, without ending the run.
func (m *Member) MayBeAway(ctx context.Context, may bool) error {
	_, err := m.call(ctx, call{MayBeAway: &may}, Absence)
	m.mayBeAway.Store(may)
	return err
}

// HandIn copies a file to the hub's folder.
func (m *Member) HandIn(ctx context.Context, path string) error {
	return m.persist(ctx, patience(m.mayBeAway.Load()), func(ctx context.Context) error {
		file, err := os.Open(path) // the request closes it
		if err != nil {
			return refusal{err}
		}
		return m.request(ctx, http.MethodPut, "/files/"+filepath.Base(path), file, nil)
	})
}

// AwaitEnd returns when the run is over, or the context of Join has ended.
func (m *Member) AwaitEnd() { <-m.ended }

// Leave fails the run, with this cause, unless that is over.
func (m *Member) Leave(failure error) {
	m.stop()
	<-m.ended
	m.tell(failure)
}

func (m *Member) tell(failure error) {
	ctx, cancel := context.WithTimeout(context.Background(), farewell)
	defer cancel()
	c := call{Leaves: true}
	if failure != nil {
		c.Failure = failure.Error()
	}
	_, _ = m.call(ctx, c, 0) // or else the hub notices the silence
	m.client.CloseIdleConnections()
}
