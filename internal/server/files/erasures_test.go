package files_test

import (
	"net/http"
	"net/http/httptest"
	"os/exec"
	"regexp"
	"testing"

	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/longtest"
)

func TestAnErasureFinishesOnlyOnceTheBucketHasLetGo(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	s := newSite(t, localcluster.Options{Nodes: 1})
	store := s.objectStore()
	s.set(store.settings("photos"))
	ana := s.user("ana")
	erased, shared := ana.attach(100), ana.attach(100)
	ana.name("north", "another", shared)
	store.setFault(func(w http.ResponseWriter, r *http.Request) bool { // its own listings call every object new
		if !r.URL.Query().Has("list-type") {
			return false
		}
		listing := httptest.NewRecorder()
		store.serve(listing, r)
		_, _ = w.Write(regexp.MustCompile(`<LastModified>\d+`).ReplaceAll(listing.Body.Bytes(), []byte("<LastModified>2020")))
		return true
	})
	for _, args := range [][]string{{"retention", "--erase-within", "20s"}, {"office", "erase", "north", "orders", erased.Hash, shared.Hash}, {"office", "erasures", "--wait"}} {
		if said, err := exec.CommandContext(s.Ctx, localcluster.Binary(t), append(args, "--profile", s.ProfilePath())...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", args, err, said)
		}
	}
	if store.count(erased.Hash) != 0 || s.holders(erased) != nil {
		t.Errorf("it has %d objects, and is on nodes %v", store.count(erased.Hash), s.holders(erased))
	}
	ana.wants("", "north", "another", shared)
}
