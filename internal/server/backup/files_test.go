package backup_test

import (
	"bytes"
	"crypto/rand"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/base/jsonfile"
	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/server/backup"
	"github.com/grouplog/grouplog/internal/server/files"
	"github.com/grouplog/grouplog/internal/server/office"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
	"github.com/grouplog/grouplog/internal/tablet/transfer"
)

func smallSite(t *testing.T) *devicetest.Site {
	return devicetest.SiteOf(t, localcluster.ForTest(t, localcluster.Options{Nodes: 1, Shards: 2}))
}

func officeOf(t *testing.T, site *devicetest.Site) *office.Client {
	c := office.NewClient(exchange.Options{Addresses: site.Addrs(), OnlyAddresses: true, TLS: site.TLS(), Token: exchange.FixedToken(site.Token("ana"))})
	t.Cleanup(c.Close)
	return c
}

func uploadPhoto(t *testing.T, c *office.Client) transfer.File {
	content := []byte(rand.Text())
	file, err := transfer.Describe(bytes.NewReader(content))
	must(t, err)
	must(t, c.Files().Upload(t.Context(), file, bytes.NewReader(content), nil))
	return file
}

func attach(t *testing.T, c *office.Client, id string, file transfer.File) error {
	fields := fmt.Appendf(nil, `{"photo":{"$file":%q,"size":%d}}`, file.Hash, file.Size)
	return c.Do(t.Context(), office.Call{Method: http.MethodPut, Path: []string{"tables", "north", "orders", "records", id}, Key: rand.Text(), Body: office.Content{Fields: fields}}, new(any))
}

// answering returns an operator's client whose requests under a path get this answer, and whose others reach the cluster.
func answering(t *testing.T, site *devicetest.Site, path string, out any, refusal error) *admin.Client {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "https", Host: site.Addrs()[0]})
	proxy.Transport = &http.Transport{TLSClientConfig: site.TLS(), DisableKeepAlives: true}
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, path) {
			admin.Reply(w, out, refusal)
		} else {
			proxy.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	p := site.Profile()
	p.Addresses = []string{server.Listener.Addr().String()}
	p.CA += string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))
	client, err := admin.NewClient(p)
	must(t, err)
	return client
}

func TestNoBackupPassesWithoutAnAttachment(t *testing.T) {
	t.Parallel()
	site := smallSite(t)
	ana := officeOf(t, site)
	must(t, attach(t, ana, "1", uploadPhoto(t, ana)))
	notFound := wire.Refuse(wire.CodeNotFound, "not here")

	b, err := backup.Take(site.Ctx, answering(t, site, files.ContentPath, nil, notFound), t.TempDir(), backup.Options{})
	if err != nil || b.Files == nil || b.Files.Missing != 1 || b.Check(site.Ctx) == nil {
		t.Errorf("after a 404 for the file: %+v, %v", b, err)
	}
	if _, err := backup.Take(site.Ctx, answering(t, site, files.ListPath, nil, notFound), t.TempDir(), backup.Options{}); err == nil {
		t.Error("a 404 for the catalog was taken for an empty one")
	}
	// This is what the first release's command wrote.
	b, err = backup.Take(site.Ctx, answering(t, site, files.ListPath, []files.Entry{}, nil), t.TempDir(), backup.Options{})
	must(t, err)
	if _, err := b.Verify(site.Ctx); err == nil || !strings.Contains(err.Error(), "lacks 1 attachments") {
		t.Errorf("a backup without its files: %v", err)
	}
}

func TestABackupOutlastsTheOneWithWhichItSharesAttachments(t *testing.T) {
	t.Parallel()
	site, parent := smallSite(t), t.TempDir()
	ana := officeOf(t, site)
	must(t, attach(t, ana, "1", uploadPhoto(t, ana)))
	_, err := backup.Take(site.Ctx, site.Admin(), filepath.Join(parent, "monday"), backup.Options{})
	must(t, err)
	noFiles := answering(t, site, files.ContentPath, nil, wire.Refuse(wire.CodeNotFound, "not here"))
	tuesday, err := backup.Take(site.Ctx, noFiles, filepath.Join(parent, "tuesday"), backup.Options{})
	must(t, err)
	must(t, os.RemoveAll(filepath.Join(parent, "monday")))
	if _, err := tuesday.Verify(site.Ctx); err != nil || tuesday.Files.Count != 1 {
		t.Errorf("%+v, %v", tuesday.Files, err)
	}
}

func TestTheOperatorPassesOverANodeThatHasGotAnotherPort(t *testing.T) {
	t.Parallel()
	site := smallSite(t)
	moved := answering(t, site, "/", nil, wire.Refuse(wire.CodeNotFound, "operators have a port of their own on this node"))
	if err := moved.Call(site.Ctx, http.MethodGet, files.SettingsPath, nil, nil); err == nil || admin.Refused(err) {
		t.Errorf("the answer counts as the cluster's: %v", err)
	}
}

func TestEarlierReleasesNeitherTakeNorOpenABackupOfAnUpgradedCluster(t *testing.T) {
	t.Parallel()
	site := smallSite(t)
	if err := site.Admin().Call(site.Ctx, http.MethodPost, "/admin/v1/backup/settings", nil, nil); !admin.Refused(err) {
		t.Errorf("a command that states no format: %v", err)
	}
	_, dir := take(t, site, backup.Options{})
	if err := jsonfile.Read(filepath.Join(dir, "manifest.json"), 1, new(any)); err == nil {
		t.Error("the manifest has the format of earlier releases")
	}
}

func TestAnEditThatNamesAFileWaitsForABackupsCut(t *testing.T) {
	t.Parallel()
	site := smallSite(t)
	ana := officeOf(t, site)
	photo, began := uploadPhoto(t, ana), time.Now()
	must(t, site.Admin().Call(site.Ctx, http.MethodPost, "/admin/v1/backup/hold", "cut", nil))
	must(t, attach(t, ana, "1", photo))
	// Nothing ends this hold but its limit of five seconds.
	if waited := time.Since(began); waited < 4*time.Second {
		t.Errorf("it was saved %v into the hold", waited)
	}
}
