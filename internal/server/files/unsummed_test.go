//go:build long

package files_test

import (
	"bytes"
	"context"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/server/backup"
)

// The bucket keeps back the second half of the file until the reader has some of the first, as if that took very long.
func TestABackupAndATabletDoNotWaitUntilAnOlderFileHasBeenReadThrough(t *testing.T) {
	t.Parallel()
	s, upgrade := upgrading(t, "0.3.0", 1)
	store := s.objectStore()
	s.set(store.settings("photos"))
	p := s.user("ana").attach(4 << 20)
	upgrade()
	withhold := func(begun func() bool) context.Context {
		ctx, cancel := context.WithTimeout(s.Ctx, 25*time.Second)
		t.Cleanup(cancel)
		store.setFault(func(w http.ResponseWriter, r *http.Request) bool {
			if r.Method != http.MethodGet || r.Header.Get("Range") != "" || r.URL.Query().Has("list-type") {
				return false
			}
			w.Header().Set("Content-Length", strconv.Itoa(len(p.content)))
			w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			_, _ = w.Write(p.content[:p.Size/2])
			for ctx.Err() == nil && !begun() {
				time.Sleep(10 * time.Millisecond)
			}
			if ctx.Err() == nil {
				_, _ = w.Write(p.content[p.Size/2:])
			}
			return true
		})
		return ctx
	}

	dir := filepath.Join(t.TempDir(), "backup")
	ctx := withhold(func() bool {
		info, err := os.Stat(filepath.Join(dir, "files", p.Hash[:2], p.Hash))
		return err == nil && info.Size() > 0
	})
	if b, err := backup.Take(ctx, s.Admin(), dir, backup.Options{}); err != nil || b.Files.Count != 1 {
		t.Errorf("the backup lacks the file: %v", err)
	}

	tablet, err := client.Open(filepath.Join(t.TempDir(), "store"), client.Config{Servers: s.Addrs(), TLS: s.TLS(), Token: client.FixedToken(s.Token("ben"))})
	must(t, err)
	defer func() { must(t, tablet.Close()) }()
	file := client.File{Hash: p.Hash, Size: p.Size}
	ctx = withhold(func() bool {
		status, _ := tablet.FileStatus(file)
		return status.Transferred > 0
	})
	fetched, err := tablet.Fetch(ctx, client.Ref{Region: "north", Type: "orders", ID: p.Hash}, file)
	must(t, err)
	var got bytes.Buffer
	_, err = got.ReadFrom(fetched)
	if err != nil || fetched.Close() != nil || !bytes.Equal(got.Bytes(), p.content) {
		t.Errorf("the tablet has %d bytes: %v", got.Len(), err)
	}
}
