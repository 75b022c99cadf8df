package node_test

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/server/node"
	"github.com/grouplog/grouplog/internal/server/office"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
	"github.com/grouplog/grouplog/internal/tablet/profile"
	"github.com/grouplog/grouplog/internal/tablet/transfer"
)

func TestSoundNodesSendAttachmentsWhileAHoldersDiskHangs(t *testing.T) {
	t.Parallel()
	for name, onlyReads := range map[string]bool{"on reads": true, "on everything": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var hung atomic.Bool
			s := startShared(t, 3, hangFiles(t, &hung, onlyReads))
			p, content := s.device("office"), []byte("a photo")
			hash := s.attach(p, 0, "1", content)
			hung.Store(true)
			for _, address := range p.Addresses[1:] { // one of them has no copy
				s.awaitAnswer(http.MethodGet, "https://"+address+"/v1/tables/r/order/records/1/files/"+hash, p, http.StatusOK, string(content))
			}
		})
	}
}

// n1's disk hangs. The files that n2 has lost must still be copied from n3, and ?recheck must be answered for those on n1.
func TestRepairsGoOnWhileAHoldersDiskHangs(t *testing.T) {
	t.Parallel()
	for name, onlyReads := range map[string]bool{"on reads": true, "on everything": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var hung atomic.Bool
			s := startShared(t, 3, hangFiles(t, &hung, onlyReads))
			p := s.device("office")
			copyOn := func(i int, hash string) []string {
				paths, err := filepath.Glob(filepath.Join(s.configs[i].Dir, "files", "stored", "*", "*"+hash[2:]))
				must(t, err)
				return paths
			}
			onHung, elsewhere := s.attach(p, 0, "1", []byte("a photo")), ""
			for i := 2; elsewhere == "" || len(copyOn(0, elsewhere)) > 0; i++ {
				elsewhere = s.attach(p, 1, fmt.Sprint(i), fmt.Append(nil, "photo ", i))
			}
			s.stops[1]()
			must(t, os.Remove(copyOn(1, elsewhere)[0]))
			hung.Store(true)
			s.start(1)
			s.awaitAnswer(http.MethodGet, "https://"+p.Addresses[2]+"/v1/tables/r/order/records/1/files/"+onHung+"?recheck", p, http.StatusOK, "a photo")
			s.await(says(0, "its disk has not answered"))
			eventually(t, func() string {
				if len(copyOn(1, elsewhere)) == 0 {
					return "the lost copy has not been replaced"
				}
				return ""
			})
		})
	}
}

// hangFiles has the first node's attachments hang once hung is set.
func hangFiles(t *testing.T, hung *atomic.Bool, onlyReads bool) func(*pki.Member, *node.Config) {
	return func(_ *pki.Member, config *node.Config) {
		config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if hung.Load() && strings.Contains(op.Path, "data0/files") && (!onlyReads || op.Kind == errorfs.OpFileReadAt || op.Kind == errorfs.OpFileRead) {
				<-t.Context().Done()
			}
			return nil
		}))
	}
}

// attach uploads a file to a node, and returns its hash once a record names it.
func (s *sharedProcess) attach(p *profile.Profile, node int, id string, content []byte) string {
	client := office.NewClient(exchange.Options{Addresses: p.Addresses[node:][:1], OnlyAddresses: true, TLS: p.TLS(), Token: exchange.FixedToken(p.Token)})
	defer client.Close()
	file, err := transfer.Describe(bytes.NewReader(content))
	must(s.t, err)
	must(s.t, client.Files().Upload(within(s.t), file, bytes.NewReader(content), nil))
	fields := fmt.Appendf(nil, `{"photo":{"$file":%q,"size":%d}}`, file.Hash, file.Size)
	must(s.t, client.Do(within(s.t), office.Call{Method: http.MethodPut, Path: []string{"tables", "r", "order", "records", id}, Key: id, Body: office.Content{Fields: fields}}, new(any)))
	return file.Hash
}
