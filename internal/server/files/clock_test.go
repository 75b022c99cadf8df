package files_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/lab/check/hooks"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/server/files"
)

// Each node's clock is wrong in one run, since any may lead the catalog.
func TestOneWrongClockCollectsNoFileInItsGrace(t *testing.T) {
	t.Parallel()
	const grace = time.Minute // a quarter of it lies between collections
	for wrong := range 3 {
		t.Run(fmt.Sprint(wrong), func(t *testing.T) {
			t.Parallel()
			s := newSite(t, localcluster.Options{Nodes: 3, Binary: localcluster.Binary(t, "testhooks")})
			ana, began := s.user("ana", "north/*"), time.Now()
			var photos []photo
			for i := range 8 {
				photos = append(photos, newPhoto(10+i))
				ana.upload(photos[i])
			}
			must(t, hooks.Conditions{Skew: 10 * grace}.Impose(s.DataDir(wrong)))
			s.set(files.Settings{Grace: grace})
			time.Sleep(grace / 3)
			s.set(files.Settings{Grace: files.DefaultGrace})
			if time.Since(began) > grace {
				t.Skip("the machine is so slow that the grace has really passed")
			}
			for i, p := range photos {
				ana.name("north", fmt.Sprint(i), p)
				ana.wants("", "north", fmt.Sprint(i), p)
			}
		})
	}
}
