package link

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/lab/bubble"
)

// weak moves 100 kB a second down and 50 kB up.
var weak = Profile{RTT: 400 * time.Millisecond, DownRate: 100_000, UpRate: 50_000, DropLasts: 5 * time.Second}

// connect returns both ends of a shaped connection over a pipe, which lets the tests run on a fake clock.
func connect(l *Link) (tablet, server net.Conn) {
	near, far := net.Pipe()
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.shape(near, l.profile.Paths["server"]), far
}

func near(t *testing.T, what string, got, want time.Duration) {
	t.Helper()
	if (got - want).Abs() > time.Millisecond {
		t.Errorf("%s = %v, want %v", what, got, want)
	}
}

func TestExchangeTakesRoundTripPlusRatesAndCountsTheServersSilence(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		start := time.Now()
		l := New(weak, start)
		defer l.Close()
		tablet, server := connect(l)
		reply := bytes.Repeat([]byte("0123456789"), 30_000)
		go func() {
			_, _ = io.CopyN(io.Discard, server, 100_000)
			time.Sleep(700 * time.Millisecond)
			_, _ = server.Write(reply)
			_ = server.Close()
		}()
		if _, err := tablet.Write(make([]byte, 100_000)); err != nil {
			t.Fatal(err)
		}
		if got, err := io.ReadAll(tablet); err != nil || !bytes.Equal(got, reply) {
			t.Fatalf("read %d bytes, %v", len(got), err)
		}
		near(t, "time", time.Since(start), 400*time.Millisecond+2*time.Second+700*time.Millisecond+3*time.Second)
		stats := l.Stats()
		near(t, "idle", stats.Idle, 700*time.Millisecond)
		if stats.UpBytes != 100_000 || stats.DownBytes != 300_000 {
			t.Errorf("stats = %+v", stats)
		}
	})
}

func TestKeepAlivesCountAsIdle(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := New(weak, time.Now())
		defer l.Close()
		tablet, server := connect(l)
		go func() {
			for range 3 {
				time.Sleep(time.Second)
				_, _ = server.Write([]byte{0})
			}
		}()
		for i := range 3 {
			if _, err := tablet.Read(make([]byte, 1)); err != nil {
				t.Fatal(err)
			}
			if i < 2 {
				l.SawKeepAlive()
			}
		}
		near(t, "idle", l.Stats().Idle, 3*time.Second)
	})
}

func TestConnectionsShareTheRateAndHoldTheSenderBack(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		start := time.Now()
		l := New(weak, start)
		defer l.Close()
		sent := make(chan time.Duration, 2)
		read := make(chan time.Duration, 2)
		for range 2 {
			tablet, server := connect(l)
			go func() { _, _ = server.Write(make([]byte, 1_000_000)); sent <- time.Since(start) }()
			go func() { _, _ = io.CopyN(io.Discard, tablet, 1_000_000); read <- time.Since(start) }()
		}
		near(t, "time", max(<-read, <-read), 20*time.Second+200*time.Millisecond)
		if first := <-sent; first < 15*time.Second {
			t.Errorf("the server got rid of 1 MB after only %v", first)
		}
	})
}

func TestDropBreaksConnectionsAndAnnouncesTheReturn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := weak
		p.DropEvery = time.Minute
		var first time.Duration
		for drop := range p.Drops() {
			first = drop.At
			break
		}
		start := time.Now()
		l := New(p, start)
		defer l.Close()
		tablet, server := connect(l)
		go func() {
			for err := error(nil); err == nil; {
				_, err = server.Write(make([]byte, 10_000))
			}
		}()
		n, _ := io.Copy(io.Discard, tablet)
		near(t, "the break", time.Since(start), first)
		if limit := (first - p.RTT/2).Seconds() * p.DownRate; float64(n) > limit {
			t.Errorf("%d bytes arrived, though only %.0f were not in flight", n, limit)
		}
		if _, err := l.Dial(t.Context(), "tcp", "unused"); !errors.Is(err, ErrDown) {
			t.Errorf("dial while down: %v", err)
		}
		<-l.Back()
		near(t, "the return", time.Since(start), first+p.DropLasts)
		near(t, "idle", l.Stats().Idle, 0)
	})
}

func TestDialCostsARoundTripOnARealSocket(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	start := time.Now()
	l := New(weak, start)
	defer l.Close()
	conn, err := l.Dial(context.Background(), "tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	if took := time.Since(start); took < weak.RTT || conn.RemoteAddr().String() != listener.Addr().String() {
		t.Errorf("reached %v after %v", conn.RemoteAddr(), took)
	}
}

func TestSilentDropTellsNobody(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := weak
		p.DropEvery, p.SilentDrops = time.Minute, 1
		var first time.Duration
		for drop := range p.Drops() {
			first = drop.At
			break
		}
		l := New(p, time.Now())
		defer l.Close()
		tablet, server := connect(l)
		time.Sleep(first + time.Millisecond)
		dialing, cancel := context.WithTimeout(t.Context(), p.DropLasts)
		defer cancel()
		if _, err := l.Dial(dialing, "tcp", "unused"); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a dial on a silent link ended with %v", err)
		}
		go func() { _, _ = server.Write([]byte{1}) }()
		for _, end := range []net.Conn{tablet, server} {
			_ = end.SetReadDeadline(time.Now().Add(time.Second))
			if _, err := end.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
				t.Errorf("after the link's return, an old connection gave %v", err)
			}
		}
		if len(l.Back()) > 0 {
			t.Error("the return was announced")
		}
	})
}

func TestSlowStartCostsWhatTheFloorIsCharged(t *testing.T) {
	for _, size := range []int64{10_000, 50_000, 300_000, 3_000_000} {
		bubble.Test(t, func(t *testing.T) {
			p := Profile{RTT: 200 * time.Millisecond, DownRate: 1_000_000, UpRate: 1_000_000, SlowStart: true}
			start := time.Now()
			l := New(p, start)
			defer l.Close()
			tablet, server := connect(l)
			go func() { _, _ = server.Write(make([]byte, size)) }()
			if _, err := io.CopyN(io.Discard, tablet, size); err != nil {
				t.Fatal(err)
			}
			if got, want := time.Since(start), p.RTT/2+p.TransferTime(0, size); (got - want).Abs() > want/10 {
				t.Errorf("%d bytes took %v, and the floor is %v", size, got, want)
			}
		})
	}
}

func TestAPathAddsItsRoundTripAndHoldsBytesWhileItIsDark(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := Profile{RTT: 100 * time.Millisecond, DownRate: 1e9, UpRate: 1e9, UpAt: time.Second, Paths: map[string]Path{"server": {
			{RTT: 40 * time.Millisecond}, {From: 3 * time.Second, Dark: true}, {From: 9 * time.Second, RTT: 400 * time.Millisecond},
		}}}
		zero := time.Now().Add(-p.UpAt)
		l := New(p, time.Now())
		defer l.Close()
		tablet, server := connect(l)
		go func() { _, _ = io.Copy(server, server) }()
		for _, c := range []struct{ sent, echoed int }{{1000, 1140}, {4000, 9250}, {10_000, 10_500}} {
			time.Sleep(time.Until(zero.Add(time.Duration(c.sent) * time.Millisecond)))
			_, err := tablet.Write([]byte{1})
			if _, readErr := tablet.Read(make([]byte, 1)); err != nil || readErr != nil {
				t.Fatal(err, readErr)
			}
			near(t, "the echo", time.Since(zero), time.Duration(c.echoed)*time.Millisecond)
		}
	})
}

func TestADialOnADarkPathHangs(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := weak
		p.Paths = map[string]Path{"server": {{Dark: true}, {From: time.Minute}}}
		l := New(p, time.Now())
		defer l.Close()
		dialing, cancel := context.WithTimeout(t.Context(), 50*time.Second)
		defer cancel()
		if _, err := l.Dial(dialing, "tcp", "server"); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("it ended with %v", err)
		}
	})
}

// The server's early bytes keep the link busy, and so hide the receipt's wait from the idle time.
func TestTurnaroundRunsFromTheRequestsLastByte(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := New(weak, time.Now())
		defer l.Close()
		tablet, server := connect(l)
		go func() {
			_, _ = io.CopyN(io.Discard, server, 20_000)
			_, _ = server.Write(make([]byte, 50_000))
			time.Sleep(600 * time.Millisecond)
			_, _ = server.Write([]byte{1})
		}()
		_, err := tablet.Write(make([]byte, 20_000))
		if _, readErr := io.CopyN(io.Discard, tablet, 50_001); err != nil || readErr != nil {
			t.Fatal(err, readErr)
		}
		near(t, "the turnaround", l.Turnaround(), 600*time.Millisecond)
		near(t, "idle", l.Stats().Idle, 0)
	})
}
