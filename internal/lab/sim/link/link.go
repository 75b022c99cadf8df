// Package link shapes a tablet's real TCP connections into a cellular link: a round trip, a rate each way that all
// connections share, and drops.
//
// Each direction is a queue. Bytes are stamped with their arrival time when they enter it, from a virtual clock that
// the rate advances, so a late timer delays one delivery and never lowers the rate. The queue holds what is in flight
// plus one socket buffer; a sender that gets further ahead blocks, as it would on a real link.
package link

import (
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/grouplog/grouplog/internal/base/loops"
)

// ErrDown is the error of a dial while the link is dropped.
var ErrDown = errors.New("the link is down")

// errSilent is the cause of a spell that a silent drop has ended.
var errSilent = errors.New("the link has gone silent")

// Profile describes one tablet's link.
type Profile struct {
	RTT              time.Duration
	DownRate, UpRate float64       // bytes per second
	DropEvery        time.Duration // mean time up between drops; 0 is never
	DropLasts        time.Duration
	SilentDrops      float64 // their share of the drops
	SlowStart        bool
	Seed             uint64        // fixes when the drops happen
	DropsUntil       time.Duration // from link-up; 0 is for ever

	UpAt  time.Duration   // the link-up, from time 0
	Paths map[string]Path // by the address that is dialled
}

// Drop is one outage of a link.
type Drop struct {
	At time.Duration // from link-up
	// A silent drop tells nobody. Its connections carry nothing ever again, as when the link returns with another address,
	// and the link's return is not announced.
	Silent bool
}

// Drops yields the link's drops in order.
func (p Profile) Drops() iter.Seq[Drop] {
	return func(yield func(Drop) bool) {
		if p.DropEvery == 0 {
			return
		}
		random := rand.New(rand.NewPCG(p.Seed, 0))
		for at, n := time.Duration(0), uint64(1); ; at, n = at+p.DropLasts, n+1 {
			at += time.Duration(random.ExpFloat64() * float64(p.DropEvery))
			if p.DropsUntil > 0 && at >= p.DropsUntil || !yield(Drop{at, rand.New(rand.NewPCG(p.Seed, n)).Float64() < p.SilentDrops}) {
				return
			}
		}
	}
}

// Stats is what a link has done so far.
type Stats struct {
	UpBytes, DownBytes int64 // delivered
	Dials, Drops       int
	Opened             []time.Duration // when each connection was, from time 0
	Idle               time.Duration   // up, but carrying nothing either way
	Late               time.Duration   // the most that any delivery overslept
}

// Link is one tablet's link, from link-up until Close.
type Link struct {
	profile  Profile
	back     chan struct{}
	life     context.Context
	stop     context.CancelFunc
	running  sync.WaitGroup
	up, down direction

	mu          sync.Mutex // guards the rest, the directions' clocks and the connections
	zero        time.Time  // time 0, once it is known
	conns       []*conn
	silenced    []io.Closer // sockets
	turnaround  time.Duration
	spell       context.Context
	endSpell    context.CancelCauseFunc // ends the present spell of being up, and every dial in it
	busyUntil   time.Time
	lastCarried time.Duration // how much the newest delivery to the tablet took off the idle time
	stats       Stats
	earlyBytes  int64 // carried before Begin
}

// New brings a link up. Its drops count from upAt, the scheduled link-up.
func New(p Profile, upAt time.Time) *Link {
	l := Early(p)
	l.Begin(upAt)
	return l
}

// Early brings a link up before time 0 is known. Until Begin it never drops, and its paths are as they always were.
func Early(p Profile) *Link {
	ctx, stop := context.WithCancel(context.Background())
	l := &Link{profile: p, back: make(chan struct{}, 1), life: ctx, stop: stop, busyUntil: time.Now()}
	l.up.rate, l.down.rate = p.UpRate, p.DownRate
	l.spell, l.endSpell = context.WithCancelCause(ctx)
	return l
}

// Begin tells an early link of the moment that counts as its link-up, and starts its counts afresh.
func (l *Link) Begin(upAt time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.earlyBytes = l.stats.UpBytes + l.stats.DownBytes
	l.zero, l.stats = upAt.Add(-l.profile.UpAt), Stats{}
	l.running.Go(func() { l.playDrops(upAt) })
}

// sinceZero counts a moment from time 0. The caller holds mu.
func (l *Link) sinceZero(moment time.Time) time.Duration {
	if l.zero.IsZero() {
		return -time.Hour
	}
	return moment.Sub(l.zero)
}

func (l *Link) stateOf(p Path, moment time.Time) (_ Stretch, dark time.Duration) {
	return p.at(l.sinceZero(moment))
}

// unlocked lets go of mu for a call that blocks.
func (l *Link) unlocked(call func()) {
	l.mu.Unlock()
	defer l.mu.Lock()
	call()
}

func (l *Link) forget(c *conn) {
	l.conns = slices.DeleteFunc(l.conns, func(other *conn) bool { return other == c })
}

// Back receives a value when the link returns after a drop, as a tablet's operating system would announce.
func (l *Link) Back() <-chan struct{} { return l.back }

// Close breaks all connections and waits for the link's goroutines.
func (l *Link) Close() {
	l.mu.Lock()
	l.stop()
	for len(l.conns) > 0 {
		l.conns[0].end(ErrDown)
	}
	for _, socket := range l.silenced {
		_ = socket.Close() // only its peer cares
	}
	l.mu.Unlock()
	l.running.Wait()
}

// Stats returns the counts so far. Idle covers the spells that traffic has ended, so the work that a tablet does
// after its last byte is not in it.
func (l *Link) Stats() Stats {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.stats
}

// Carried returns the bytes that the link has ever delivered, both ways.
func (l *Link) Carried() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.earlyBytes + l.stats.UpBytes + l.stats.DownBytes
}

// Turnaround is how long the server took to send the bytes just read, after the last ones before had reached it.
func (l *Link) Turnaround() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.turnaround
}

// SawKeepAlive tells the link that the bytes just read were a keep-alive, whose time in flight counts as idle.
func (l *Link) SawKeepAlive() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.stats.Idle += l.lastCarried
	l.lastCarried = 0
}

// Dial opens a shaped connection. It takes one round trip, whether or not the server accepts. On a silent link or a
// dark path it tries again after 1, 3, 7 seconds and so on, as TCP does.
func (l *Link) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	for wait := time.Second; ; wait *= 2 {
		began := time.Now()
		conn, err := l.dial(ctx, network, address)
		if err != errSilent {
			return conn, err
		}
		if !SleepUntil(ctx, began.Add(wait)) {
			return nil, context.Cause(ctx)
		}
		if l.life.Err() != nil {
			return nil, ErrDown
		}
	}
}

// downError is what a dial makes of a spell that has ended.
func downError(spell context.Context) error {
	if context.Cause(spell) == errSilent {
		return errSilent
	}
	return ErrDown
}

func (l *Link) dial(ctx context.Context, network, address string) (net.Conn, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	spell, now, path := l.spell, time.Now(), l.profile.Paths[address]
	if spell.Err() != nil {
		return nil, downError(spell)
	}
	detour, dark := l.stateOf(path, now)
	if dark > 0 {
		return nil, errSilent
	}
	reaches := now.Add(l.profile.RTT/2 + detour.oneWay())
	returns := reaches.Add(l.profile.RTT/2 + detour.oneWay())
	l.stats.Dials++
	l.carry(now, returns)

	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(spell, func() { cancel(downError(spell)) })()
	var socket net.Conn
	var err error
	l.unlocked(func() {
		SleepUntil(ctx, reaches)
		// A tablet's keep-alive probes would come from this machine, past the link.
		socket, err = (&net.Dialer{KeepAlive: -1}).DialContext(ctx, network, address)
		SleepUntil(ctx, returns)
	})
	if spell.Err() != nil {
		cancel(downError(spell))
	}
	if ctx.Err() != nil && err == nil {
		_ = socket.Close() // nothing was sent on it
	}
	if err := cmp.Or(context.Cause(ctx), err); err != nil {
		return nil, err
	}
	l.stats.Opened = append(l.stats.Opened, l.sinceZero(returns))
	return l.shape(socket, path), nil
}

// carry notes that the link is in use from now until then, and returns the time that this adds. The caller holds mu.
func (l *Link) carry(now, until time.Time) time.Duration {
	if now.After(l.busyUntil) {
		l.stats.Idle += now.Sub(l.busyUntil)
		l.busyUntil = now
	}
	added := max(0, until.Sub(l.busyUntil))
	l.busyUntil = l.busyUntil.Add(added)
	return added
}

func (l *Link) playDrops(upAt time.Time) {
	for drop := range l.profile.Drops() {
		if !SleepUntil(l.life, upAt.Add(drop.At)) {
			return
		}
		returns := upAt.Add(drop.At + l.profile.DropLasts)
		l.drop(drop.Silent, returns)
		if !SleepUntil(l.life, returns) {
			return
		}
		l.mu.Lock()
		l.spell, l.endSpell = context.WithCancelCause(l.life)
		l.mu.Unlock()
		if !drop.Silent {
			loops.Signal(l.back)
		}
	}
}

func (l *Link) drop(silent bool, returns time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if silent {
		l.endSpell(errSilent)
	} else {
		l.endSpell(ErrDown)
	}
	for len(l.conns) > 0 {
		if c := l.conns[0]; silent {
			l.silenced = append(l.silenced, c.silence())
		} else {
			c.end(ErrDown)
		}
	}
	l.stats.Drops++
	l.carry(time.Now(), returns)
	l.busyUntil, l.up.free, l.down.free = returns, returns, returns // what was queued is lost
}

// SleepUntil waits for a moment, and reports whether ctx is still live.
func SleepUntil(ctx context.Context, moment time.Time) bool {
	if wait := time.Until(moment); wait > 0 {
		timer := time.NewTimer(wait)
		defer timer.Stop()
		select {
		case <-timer.C:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}
