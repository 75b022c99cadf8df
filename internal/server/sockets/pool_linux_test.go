package sockets

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

func TestMain(m *testing.M) {
	if len(os.Args) >= 2 && os.Args[1] == "worker" {
		for _, awaited := range os.Args[2:] {
			for _, err := os.Stat(awaited); err != nil; _, err = os.Stat(awaited) {
				time.Sleep(10 * time.Millisecond)
			}
		}
		if err := Serve(); err != nil {
			panic(err)
		}
		return
	}
	os.Exit(m.Run())
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type fixture struct {
	*Pool
	t        testing.TB
	listener net.Listener
	freed    sync.WaitGroup
}

func newFixture(t testing.TB, perWorker int) *fixture {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	pool := NewPool(Config{Args: []string{"worker"}, OpenFiles: perWorker + workersOwnFiles, Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry()})
	t.Cleanup(func() { must(t, errors.Join(listener.Close(), pool.Close())) })
	return &fixture{Pool: pool, t: t, listener: listener}
}

func (f *fixture) connect() (own *Conn, device *net.TCPConn) {
	dialed, err := net.Dial("tcp", f.listener.Addr().String())
	must(f.t, err)
	accepted, err := f.listener.Accept()
	must(f.t, errors.Join(err, dialed.SetDeadline(time.Now().Add(5*time.Minute))))
	own = &Conn{Accepted: accepted}
	f.t.Cleanup(func() { _, _ = dialed.Close(), own.Close() })
	return own, dialed.(*net.TCPConn)
}

func (f *fixture) move(own *Conn) {
	f.freed.Add(1)
	for tries := startPatience / patience; tries > 0 && own.moved.Load() == nil; tries-- { // its worker may be slow to start
		f.Take(own, f.freed.Done)
	}
	if own.moved.Load() == nil {
		f.t.Fatal("it has not moved")
	}
}

func (f *fixture) moved() (*Conn, *net.TCPConn) {
	own, device := f.connect()
	f.move(own)
	return own, device
}

func random(size int) []byte {
	p := make([]byte, size)
	_, _ = rand.Read(p)
	return p
}

// passes reports whether some bytes get from one end to the other.
func passes(from io.Writer, to io.Reader, size int) error {
	sent, got, written := random(size), make([]byte, size), make(chan error, 1)
	go func() { _, err := from.Write(sent); written <- err }()
	if _, err := io.ReadFull(to, got); err != nil {
		return err
	}
	if !bytes.Equal(sent, got) {
		return errors.New("other bytes have arrived")
	}
	return <-written
}

// fill writes until the link takes no more, and returns what it has taken.
func fill(t *testing.T, own net.Conn) (taken []byte) {
	for chunk := random(1 << 20); ; {
		must(t, own.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
		n, err := own.Write(chunk)
		taken = append(taken, chunk[:n]...)
		if errors.Is(err, os.ErrDeadlineExceeded) && len(taken) > sendWindow {
			return taken
		} else if !errors.Is(err, os.ErrDeadlineExceeded) {
			must(t, err)
		}
	}
}

func TestEachConnectionKeepsItsOwnBytesAndNoFile(t *testing.T) {
	const count = 3*filesPerMessage + 1
	f := newFixture(t, count/2)
	owns, devices := make([]*Conn, count), make([]*net.TCPConn, count)
	for i := range owns {
		owns[i], devices[i] = f.connect()
		_, err := fmt.Fprintf(devices[i], "%04d", i) // it waits in the kernel during the move
		must(t, err)
	}
	before, err := os.ReadDir("/proc/self/fd")
	must(t, err)
	for _, own := range owns {
		f.move(own)
	}
	f.freed.Wait()
	if after, _ := os.ReadDir("/proc/self/fd"); len(before)-len(after) < count-10 {
		t.Errorf("%d files were open, and %d still are", len(before), len(after))
	}
	var all sync.WaitGroup
	for i, own := range owns {
		all.Go(func() {
			size, early := 1+i*37, make([]byte, 4)
			if i%100 == 0 {
				size = 3 << 20
			}
			_, err := io.ReadFull(own, early)
			if err := errors.Join(err, passes(own, devices[i], size), passes(devices[i], own, size)); err != nil || string(early) != fmt.Sprintf("%04d", i) {
				t.Errorf("connection %d has read %q first: %v", i, early, err)
			}
		})
	}
	all.Wait()
}

func TestAStalledLinkHoldsUpNoOtherAndLosesNothing(t *testing.T) {
	f := newFixture(t, 10)
	stalled, sleeper := f.moved()
	own, device := f.moved()
	taken := fill(t, stalled)
	must(t, passes(own, device, 1<<20))
	got := make([]byte, len(taken))
	if _, err := io.ReadFull(sleeper, got); err != nil || !bytes.Equal(got, taken) {
		t.Fatalf("the %d bytes did not arrive as they were: %v", len(taken), err)
	}
}

// The kernel wakes a writer only once a third of its buffer is free, which takes a slow link so long that it would be cut off.
func TestASlowLinkShowsItsProgress(t *testing.T) {
	f := newFixture(t, 10)
	own, device := f.connect()
	must(t, errors.Join(own.Accepted.(*net.TCPConn).SetWriteBuffer(4<<20), device.SetReadBuffer(64<<10)))
	f.move(own)
	taken := fill(t, own)
	for n := 1; n > 0; n, _ = own.Write(taken) {
		must(t, own.SetWriteDeadline(time.Now().Add(3*probePeriod)))
	}
	_, err := io.ReadFull(device, taken[:min(256<<10, len(taken))])
	must(t, errors.Join(err, own.SetWriteDeadline(time.Now().Add(time.Minute))))
	_, err = own.Write([]byte{1})
	must(t, err)
}

func TestADeviceCannotFillTheNodesMemory(t *testing.T) {
	f := newFixture(t, 10)
	own, device := f.moved()
	fill(t, device)
	_, err := own.Read(make([]byte, 1))
	must(t, err)
	m := own.moved.Load()
	m.change(func() {
		if len(m.received) > receiveWindow {
			t.Errorf("the node holds %d unread bytes", len(m.received))
		}
	})
}

func TestEndsReachTheOtherSide(t *testing.T) {
	f := newFixture(t, 10)
	lastWords := func(w io.Writer) { _, err := io.WriteString(w, "bye"); must(t, err) }
	for name, c := range map[string]struct {
		end  func(own *Conn, device *net.TCPConn) io.Reader
		text string
		err  error
	}{
		"the node closes":   {func(o *Conn, d *net.TCPConn) io.Reader { lastWords(o); must(t, o.Close()); return d }, "bye", nil},
		"the node aborts":   {func(o *Conn, d *net.TCPConn) io.Reader { o.Abort(); return d }, "", syscall.ECONNRESET},
		"the device closes": {func(o *Conn, d *net.TCPConn) io.Reader { lastWords(d); must(t, d.CloseWrite()); return o }, "bye", nil},
		"the device resets": {func(o *Conn, d *net.TCPConn) io.Reader { must(t, errors.Join(d.SetLinger(0), d.Close())); return o }, "", syscall.ECONNRESET},
		"a close ends a read": {func(o *Conn, _ *net.TCPConn) io.Reader {
			time.AfterFunc(20*time.Millisecond, func() { _ = o.Close() })
			return o
		}, "", net.ErrClosed},
		"a deadline is brought forward": {func(o *Conn, _ *net.TCPConn) io.Reader {
			time.AfterFunc(20*time.Millisecond, func() { _ = o.SetReadDeadline(time.Now().Add(20 * time.Millisecond)) })
			return o
		}, "", os.ErrDeadlineExceeded},
	} {
		if text, err := io.ReadAll(c.end(f.moved())); string(text) != c.text || !errors.Is(err, c.err) {
			t.Errorf("when %s, the other side reads %q and %v", name, text, err)
		}
	}
}

func TestAWorkerOutlivesASignalAndPassesOnTheLastWords(t *testing.T) {
	f := newFixture(t, 10)
	own, device := f.moved()
	must(t, passes(own, device, 10))
	process := f.workers[0].process.Process
	must(t, process.Signal(syscall.SIGTERM))
	must(t, passes(own, device, 10))
	own.Offer([]byte("bye"))
	must(t, f.Close())
	if text, err := io.ReadAll(device); string(text) != "bye" || err != nil {
		t.Errorf("the device reads %q and %v", text, err)
	}
	if err := process.Signal(syscall.Signal(0)); !errors.Is(err, os.ErrProcessDone) {
		t.Errorf("the worker is still there: %v", err)
	}
}

func TestAFailedWorkerBreaksOnlyItsOwnConnections(t *testing.T) {
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
		t.Run(signal.String(), func(t *testing.T) {
			t.Parallel()
			const perWorker = 20
			f := newFixture(t, perWorker)
			var lost []*Conn
			for range perWorker {
				own, _ := f.moved()
				lost = append(lost, own)
			}
			own, device := f.moved()
			must(t, f.workers[0].process.Process.Signal(signal))
			for _, c := range lost { // enough to fill the way to a worker that hangs
				c.Offer(random(sendWindow))
			}
			for _, c := range lost {
				if _, err := c.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
					t.Fatalf("one of its connections reads %v", err)
				}
			}
			must(t, passes(own, device, 10))
		})
	}
}

func TestAWorkerThatIsSlowToStartBreaksNothingAndIsUsedOnceItHas(t *testing.T) {
	t.Parallel()
	f, goAhead := newFixture(t, 10), filepath.Join(t.TempDir(), "go")
	f.config.Args = []string{"worker", goAhead}
	own, device := f.connect()
	f.Take(own, func() {})
	must(t, passes(own, device, 1<<20))
	slow := f.workers[0]
	must(t, os.WriteFile(goAhead, nil, 0o600))
	<-slow.started
	own, device = f.moved()
	must(t, passes(own, device, 1<<20))
	if slow.count() != 1 {
		t.Error("it has been replaced")
	}
}

func TestWorkersThatKeepFailingLeaveConnectionsToTheNode(t *testing.T) {
	f := newFixture(t, 10)
	f.config.Args = []string{"-test.list=^$"} // it exits at once
	for range 2 {
		own, device := f.connect()
		f.Take(own, func() { t.Error("its file was said to be free") })
		must(t, passes(own, device, 10))
		f.running.Wait()
	}
	if f.Room() != 0 {
		t.Errorf("there is room for %d", f.Room())
	}
}
