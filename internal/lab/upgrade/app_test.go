package upgrade

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
)

// apps are the builds of testdata/app with the library of a release, and with today's.
type apps struct{ release, released, current string }

func buildApps(t *testing.T, release string) apps {
	source, built := localcluster.ReleasedSource(t, release), apps{release, filepath.Join(t.TempDir(), "released"), filepath.Join(t.TempDir(), "current")}
	must(t, os.CopyFS(filepath.Join(source, "app"), os.DirFS("testdata/app")))
	for _, args := range [][]string{{"-C", source, "build", "-trimpath", "-o", built.released, "./app"}, {"build", "-o", built.current, "./testdata/app"}} {
		if output, err := exec.Command("go", args...).CombinedOutput(); err != nil {
			t.Fatalf("go %v: %v\n%s", args, err, output)
		}
	}
	return built
}

// app runs such a build on one store.
type app struct {
	apps
	t                        *testing.T
	site                     *devicetest.Site
	program, path, key, user string
	node                     int // that it syncs with

	process *exec.Cmd
	orders  io.WriteCloser
	answers *json.Decoder
	last    answer
}

type order struct {
	Do, Address, Token, File string
	Edits                    []client.Edit
	Needs                    []client.Need
}

type answer struct{ Error, Shown, Queue string }

func (a *app) start() *app {
	a.t.Helper()
	process := exec.Command(a.program, a.path, a.key)
	orders, inErr := process.StdinPipe()
	answers, outErr := process.StdoutPipe()
	process.Stderr = os.Stderr
	must(a.t, errors.Join(inErr, outErr, process.Start()))
	a.process, a.orders, a.answers = process, orders, json.NewDecoder(answers)
	a.t.Cleanup(func() { _, _ = process.Process.Kill(), process.Wait() }) // it may have ended
	return a.do(order{})
}

func (a *app) stop() { must(a.t, errors.Join(a.orders.Close(), a.process.Wait())) }

func (a *app) kill() {
	must(a.t, a.process.Process.Kill())
	_ = a.process.Wait() // it says "killed"
}

// try returns the error of an order as text.
func (a *app) try(o order) string {
	a.t.Helper()
	if a.user != "" {
		var err error
		o.Token, err = a.site.IssueToken(auth.Claims{Device: "van", User: a.user, Read: []string{auth.Everything}, Write: []string{auth.Everything}})
		must(a.t, err)
	}
	must(a.t, json.NewEncoder(a.orders).Encode(o))
	must(a.t, a.answers.Decode(&a.last))
	return a.last.Error
}

func (a *app) do(o order) *app {
	a.t.Helper()
	if failure := a.try(o); failure != "" && !strings.Contains(failure, client.ErrEditsWait.Error()) {
		a.t.Fatalf("%s: %s", o.Do, failure)
	}
	return a
}

func (a *app) apply(edits ...client.Edit) *app {
	a.t.Helper()
	return a.do(order{Do: "apply", Edits: edits})
}

func (a *app) sync() *app {
	a.t.Helper()
	return a.do(order{Do: "sync", Address: a.site.Addrs()[a.node]})
}

// as signs a user in, or with "" nobody.
func (a *app) as(user string) *app {
	a.stop()
	a.user = user
	return a.start()
}

// on takes the tablet to a restored cluster.
func (a *app) on(site *devicetest.Site) *app {
	a.site = site
	return a.as(a.user)
}

// clone copies the closed store.
func (a *app) clone() *app {
	a.stop()
	twin := *a
	twin.path = filepath.Join(a.t.TempDir(), "clone", filepath.Base(a.path))
	must(a.t, os.CopyFS(filepath.Dir(twin.path), os.DirFS(filepath.Dir(a.path))))
	a.start()
	return twin.start()
}

// A loss returns what reaches the tablet of a request's reply, and whether the link then breaks.
type loss func(forward func() []byte) (reply []byte, cut bool)

func requestLost(func() []byte) ([]byte, bool) { return nil, true }

func replyLost(forward func() []byte) ([]byte, bool) { return forward()[:0], true }

// lostFrom breaks the link only if the reply has a frame of this kind, just ahead of it.
func lostFrom(kind wire.Kind) loss {
	return func(forward func() []byte) ([]byte, bool) {
		reply := forward()
		for at := 0; ; {
			rest := bytes.NewReader(reply[at:])
			frames := bufio.NewReader(rest)
			found, _, err := wire.ReadFrame(frames)
			if err != nil {
				return reply, false
			} else if found == kind {
				return reply[:at], true
			}
			at = len(reply) - rest.Len() - frames.Buffered()
		}
	}
}

// cutSync has a sync meet a loss from its nth request on. Once the link has broken, it ends the sync as that tries again.
func (a *app) cutSync(nth int32, lose loss) *app {
	a.t.Helper()
	var requests atomic.Int32
	var broken atomic.Bool
	proxy, process := a.site.NewProxy(), a.process.Process
	interrupt := sync.OnceValue(func() error { return process.Signal(os.Interrupt) })
	proxy.Handle(func(w http.ResponseWriter, forward func() []byte) {
		if broken.Load() {
			_ = interrupt() // if the app has gone, the test fails as it reads its answer
			devicetest.Cut(w, nil)
		}
		if requests.Add(1) < nth {
			_, _ = w.Write(forward())
		} else if reply, cut := lose(forward); cut {
			broken.Store(true)
			devicetest.Cut(w, reply)
		} else {
			_, _ = w.Write(reply)
		}
	})
	if failure := a.try(order{Do: "sync", Address: proxy.Addr()}); !strings.Contains(failure, "interrupt") && !strings.Contains(failure, "canceled") {
		a.t.Fatalf("the sync ended after %d requests: %s", requests.Load(), failure)
	}
	return a
}

// upgrade opens the store with today's library, which must change nothing that the app can see.
// The query says what the story is about, and must find a row in the old store.
func (a *app) upgrade(query string) *app {
	a.t.Helper()
	if a.process.ProcessState == nil {
		a.stop()
	}
	if query != "" {
		copied := filepath.Join(a.t.TempDir(), "copy")
		must(a.t, os.CopyFS(copied, os.DirFS(filepath.Dir(a.path))))
		conn, err := sqlite3.Open(filepath.Join(copied, filepath.Base(a.path)))
		must(a.t, err)
		rows, _, err := conn.Prepare("SELECT 1 FROM " + query)
		must(a.t, err)
		found := rows.Step()
		must(a.t, errors.Join(rows.Close(), conn.Close()))
		if !found {
			a.t.Fatalf("the old store has no row in %s", query)
		}
	}
	before := a.last
	a.program = a.current
	if after := a.start().last; after.Shown != before.Shown || after.Queue != before.Queue && before.Queue != "" {
		a.t.Errorf("the app saw\n%s\n%.2000s\nand now sees\n%s\n%.2000s", before.Shown, before.Queue, after.Shown, after.Queue)
	}
	return a
}

// byRelease picks a query for upgrade, where the releases store a state in different ways.
func (a *app) byRelease(of040, later string) string {
	if a.release == "0.4.0" {
		return of040
	}
	return later
}

// willSee is for an upgrade that does change the records shown.
func (a *app) willSee(shown string) *app {
	a.last.Shown = shown
	return a
}

func (a *app) want(shown string) *app {
	a.t.Helper()
	if a.last.Shown != shown {
		a.t.Errorf("the app sees\n%s\nand not\n%s", a.last.Shown, shown)
	}
	return a
}
