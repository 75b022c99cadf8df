package pki

import (
	"sync"
	"testing"
)

func TestNoSaveUndoesAnother(t *testing.T) {
	stale, _ := twoNodes(t)
	var commands sync.WaitGroup
	for range 8 {
		a, err := LoadAuthority(stale.dir)
		must(t, err)
		commands.Go(func() {
			if err := a.Update(func() error { a.Renew(); return nil }); err != nil {
				t.Error(err)
			}
		})
	}
	commands.Wait()
	if stale.Save() == nil {
		t.Error("an outdated authority was saved")
	}
	if must(t, stale.Reload()); stale.Generation != 9 || stale.HalfSaved() {
		t.Errorf("after eight renewals the generation is %d", stale.Generation)
	}
}
