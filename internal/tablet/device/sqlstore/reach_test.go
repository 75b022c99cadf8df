package sqlstore_test

import (
	"path/filepath"
	"reflect"
	"testing"

	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/sqlstore"
)

func TestAnAppThatDiesRightAfterAnErasureStillKnowsTheCAs(t *testing.T) {
	t.Parallel()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	path := filepath.Join(t.TempDir(), "store")
	reopen := func(want device.Cluster) *sqlstore.Store {
		t.Helper()
		s, err := sqlstore.Options{}.Open(path)
		check(err)
		state, err := s.Load()
		check(err)
		if !reflect.DeepEqual(state.Cluster, want) {
			t.Errorf("the store knows %+v, want %+v", state.Cluster, want)
		}
		return s
	}
	reach := device.Cluster{Addresses: []string{"new.example.com:7400"}, Authorities: [][]byte{{1, 2, 3}}}
	s := reopen(device.Cluster{})
	check(s.SaveCluster(device.Cluster{ID: 7, Epoch: 2, Addresses: reach.Addresses, Authorities: reach.Authorities}))
	if stopped, err := s.StopIfHandedIn(); !stopped {
		t.Fatalf("an empty store did not stop: %v", err)
	}
	check(s.Erase())

	s = reopen(reach)
	later := device.Cluster{ID: 7, Addresses: []string{"newer.example.com:7400"}}
	check(s.SaveCluster(later))
	check(s.Close())
	check(reopen(later).Close())
}
