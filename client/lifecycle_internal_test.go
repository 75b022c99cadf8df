package client

import (
	"errors"
	"path/filepath"
	"testing"
)

func TestWorkOutlastsAnyNumberOfReopenings(t *testing.T) {
	t.Parallel()
	c, err := Open(filepath.Join(t.TempDir(), "tablet.db"), Config{})
	if err != nil {
		t.Fatal(err)
	}
	const reopenings = 10
	attempts := 0
	err = c.use(func(o *opening) error {
		attempts++
		if attempts <= reopenings {
			if err := errors.Join(c.Suspend(), c.Resume()); err != nil {
				t.Fatal(err)
			}
		}
		_, err := o.store.LastEdit()
		return err
	})
	if err := errors.Join(err, c.Close()); err != nil || attempts != reopenings+1 {
		t.Errorf("after %d attempts: %v", attempts, err)
	}
}
