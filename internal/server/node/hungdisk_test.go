package node_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/server/node"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
	"github.com/grouplog/grouplog/internal/tablet/transfer"
)

func TestAnUploadLeavesANodeWhoseDiskHangs(t *testing.T) {
	t.Parallel()
	var hung atomic.Bool
	s := startShared(t, 3, func(_ *pki.Member, config *node.Config) {
		if files := filepath.Join(config.Dir, "files"); strings.HasSuffix(config.Dir, "0") {
			config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if hung.Load() && strings.HasPrefix(op.Path, files) {
					<-t.Context().Done()
				}
				return nil
			}))
		}
	})
	p := s.device("ana")
	hung.Store(true)
	content := []byte(rand.Text())
	file, err := transfer.Describe(bytes.NewReader(content))
	must(t, err)

	// Without heartbeats, as curl asks.
	plain := &http.Client{Transport: &http.Transport{TLSClientConfig: p.TLS(), DisableKeepAlives: true}, Timeout: time.Minute}
	request, err := http.NewRequest(http.MethodPut, fmt.Sprint("https://", p.Addresses[0], wire.FilesPath, file.Hash), bytes.NewReader(content))
	must(t, err)
	request.Header.Set("Authorization", "Bearer "+p.Token)
	response, err := plain.Do(request)
	must(t, err)
	if refusal := wire.ReadRefusal(response); response.StatusCode != http.StatusServiceUnavailable || !strings.Contains(refusal.Message, "disk") {
		t.Errorf("%s: %v", response.Status, refusal)
	}
	must(t, response.Body.Close())

	nodes := exchange.New(exchange.Options{Addresses: p.Addresses[:1], OnlyAddresses: true, TLS: p.TLS(), Token: exchange.FixedToken(p.Token)})
	defer nodes.Close()
	files := transfer.New(nodes)
	files.Patience = time.Second
	if err := files.Upload(within(t), file, bytes.NewReader(content), nil); wire.RefusalFor(err).Code != wire.CodeUnavailable || !strings.Contains(err.Error(), "disk") {
		t.Errorf("with heartbeats: %v", err)
	}
}

func TestANodeWhoseDiskHangsIsNotReady(t *testing.T) {
	t.Parallel()
	for _, folder := range []string{"files", "raft"} {
		t.Run(folder, func(t *testing.T) {
			t.Parallel()
			var disk sync.RWMutex
			s := startShared(t, 3, func(_ *pki.Member, config *node.Config) {
				if hanging := filepath.Join(config.Dir, folder); strings.HasSuffix(config.Dir, "0") {
					config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
						if strings.HasPrefix(op.Path, hanging) {
							disk.RLock()
							defer disk.RUnlock()
						}
						return nil
					}))
				}
			})
			p := s.device("ana")
			ready := "https://" + p.Addresses[0] + "/readyz"
			disk.Lock()
			recovers := sync.OnceFunc(disk.Unlock)
			defer recovers()
			if folder == "raft" {
				s.device("ben")
				must(t, s.admin.At(p.Addresses[1]).Call(within(t), http.MethodPost, "/admin/v1/devices/revoke", []string{"ben"}, nil))
			}
			s.awaitAnswer(http.MethodGet, ready, p, http.StatusServiceUnavailable, "its disk has not answered")
			recovers()
			s.awaitAnswer(http.MethodGet, ready, p, http.StatusOK, "")
		})
	}
}

func TestANodeStartsWithADamagedOriginFile(t *testing.T) {
	t.Parallel()
	s := startShared(t, 1, nil)
	s.stops[0]()
	must(t, os.WriteFile(filepath.Join(s.configs[0].Dir, "origin.json"), []byte("{\x00"), 0o600))
	s.start(0)
	s.await(cluster.Unsettled)
}
