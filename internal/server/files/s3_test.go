package files_test

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/server/files"
)

func refuse(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	_, _ = io.WriteString(w, "<Error><Code>"+code+"</Code></Error>")
}

// count returns how many objects have a text in their path.
func (o *objectStore) count(text string) (n int) {
	o.edit(text, func(path string, content []byte) (string, []byte) {
		if content != nil {
			n++
		}
		return path, content
	})
	return n
}

// The new bucket refuses each PUT before it has the body, which is still coming from the slow old one.
func TestThrottledChangeOfBucketCostsOnlyTime(t *testing.T) {
	t.Parallel()
	s := newSite(t, localcluster.Options{Nodes: 1})
	store, ana := s.objectStore(), s.user("ana")
	s.set(store.settings("old"))
	var photos []photo
	for range 24 {
		photos = append(photos, ana.attach(300_000))
	}
	var refusals sync.Map // by hash
	store.setFault(func(w http.ResponseWriter, r *http.Request) bool {
		name, _, _ := strings.Cut(r.URL.Path, ".")
		switch {
		case strings.HasSuffix(name, "trial"):
		case r.Method == http.MethodGet && strings.HasPrefix(name, "/old/"):
			store.serve(slowly{w}, r)
			return true
		case r.Method == http.MethodPut:
			if count, _ := refusals.LoadOrStore(name, new(atomic.Int32)); count.(*atomic.Int32).Add(1) <= 2 {
				_, _ = io.CopyN(io.Discard, r.Body, 100_000)
				w.Header().Set("Connection", "close")
				refuse(w, http.StatusServiceUnavailable, "SlowDown")
				return true
			}
		}
		return false
	})
	s.set(store.settings("new"))
	s.Eventually("every object has moved", func() bool { return store.count("/new/") >= len(photos) })
	s.awaitFiles(0)
	store.edit("/old/", deleted)
	for _, p := range photos {
		s.reads(0, p)
	}
}

type slowly struct{ http.ResponseWriter }

func (w slowly) Write(p []byte) (int, error) {
	time.Sleep(20 * time.Millisecond)
	return w.ResponseWriter.Write(p)
}

func TestChangeOfBucketLeavesOneObjectForEachFile(t *testing.T) {
	t.Parallel()
	s := newSite(t, localcluster.Options{Nodes: 1})
	store, ana := s.objectStore(), s.user("ana")
	s.set(store.settings("old"))
	p := ana.attach(1000)
	arrived, gate := make(chan struct{}, 8), make(chan struct{})
	store.setFault(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPut && strings.Contains(r.URL.Path, p.Hash) {
			arrived <- struct{}{}
			select {
			case <-gate:
			case <-t.Context().Done():
			}
		}
		return false
	})
	s.set(store.settings("new"))
	<-arrived
	s.reads(0, p) // which finds nothing in the new bucket
	var rechecking sync.WaitGroup
	rechecking.Go(func() { _, _, _ = s.get(0, p, "?recheck", "") }) // which brings it over too
	<-arrived
	close(gate)
	rechecking.Wait()
	s.awaitFiles(0)
	log, err := os.ReadFile(s.LogPath(0))
	must(t, err)
	if objects, alarm := store.count("/new/"), bytes.Contains(log, []byte("missing or damaged")); objects != 1 || alarm {
		t.Errorf("the file has %d objects; called damaged: %v", objects, alarm)
	}
}

func TestAProxysNotFoundLosesNoFile(t *testing.T) {
	t.Parallel()
	s := newSite(t, localcluster.Options{Nodes: 1})
	store, ana := s.objectStore(), s.user("ana")
	s.set(store.settings("photos"))
	p := ana.attach(1000)
	for _, listingPasses := range []bool{false, true} {
		store.setFault(func(w http.ResponseWriter, r *http.Request) bool {
			if listingPasses && r.URL.Query().Has("list-type") {
				return false
			}
			http.NotFound(w, r)
			return true
		})
		if status, _, _ := s.get(0, p, "?recheck", ""); status != http.StatusServiceUnavailable {
			t.Errorf("a reader got %d", status)
		}
	}
	store.setFault(nil)
	s.awaitFiles(0)
}

func TestAnObjectThatReadsAgainIsNoLongerLost(t *testing.T) {
	t.Parallel()
	s := newSite(t, localcluster.Options{Nodes: 1})
	store, ana := s.objectStore(), s.user("ana")
	s.set(store.settings("photos"))
	p := ana.attach(1000)
	store.edit(p.Hash, flipped)
	ana.isRefused(wire.CodeNotUploaded, p, 10*time.Second)
	s.awaitFiles(1)
	store.edit(p.Hash, flipped)
	s.reads(0, p)
	s.Eventually("status counts it no more", func() bool {
		status, err := s.Status(s.Ctx)
		return err == nil && status.Nodes[0].Files.Lost == 0
	})
}

func TestKeysThatLackARightAreRefused(t *testing.T) {
	t.Parallel()
	s := newSite(t, localcluster.Options{Nodes: 1})
	store := s.objectStore()
	for right, denied := range map[string]func(*http.Request) bool{
		"s3:ListBucket)": func(r *http.Request) bool { return r.URL.Query().Has("list-type") },
		"s3:ListBucket, with no condition": func(r *http.Request) bool {
			return r.Method == http.MethodHead && store.count(r.URL.Path) == 0
		},
		"s3:ListBucketVersions":  func(r *http.Request) bool { return r.URL.Query().Has("versions") },
		"s3:DeleteObjectVersion": func(r *http.Request) bool { return r.URL.Query().Has("versionId") },
	} {
		store.setFault(func(w http.ResponseWriter, r *http.Request) bool {
			w.Header().Set("X-Amz-Version-Id", "1")
			switch {
			case denied(r):
				refuse(w, http.StatusForbidden, "AccessDenied")
			case r.URL.Query().Has("versions"):
				_, _ = io.WriteString(w, "<ListVersionsResult><Version><Key>k</Key><VersionId>1</VersionId></Version></ListVersionsResult>")
			default:
				return false
			}
			return true
		})
		if err := s.Admin().Call(s.Ctx, http.MethodPut, files.SettingsPath, store.settings("photos"), nil); err == nil || !strings.Contains(err.Error(), right) {
			t.Errorf("want a refusal that names %q, got %v", right, err)
		}
	}
}

func TestBytesThatChangeOnTheirWayToTheBucketAreSentAgain(t *testing.T) {
	t.Parallel()
	s := newSite(t, localcluster.Options{Nodes: 1})
	store := s.objectStore()
	s.set(store.settings("photos"))
	store.setFault(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPut && r.ContentLength > 1000 {
			store.setFault(nil)
			sent, _ := io.ReadAll(r.Body)
			_, sent = flipped("", sent)
			r.Body = io.NopCloser(bytes.NewReader(sent))
		}
		return false
	})
	s.reads(0, s.user("ana").attach(10_000))
}
