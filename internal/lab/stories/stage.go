package stories

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/memcluster"
	"github.com/grouplog/grouplog/internal/server/backup"
	"github.com/grouplog/grouplog/internal/server/office"
	"github.com/grouplog/grouplog/internal/server/rulebook"
)

const (
	shards = 2
	// atOnce bounds the stories that run at a time, so that the node refuses none of them.
	atOnce = 24
)

var users = []string{"ana", "ben"}

// stage is a cluster of one node in virtual time, which stories share. Each has regions of its own.
type stage struct {
	dir      string
	machines *memcluster.Machines
	cluster  *localcluster.Cluster
	http     *http.Client
	operator *admin.Client
	tokens   map[string]string // by user, and for "office"
	backups  map[int]*backup.Backup
	restores int

	linkTLS, tabletTLS *tls.Config
}

// Result is how a story has gone.
type Result struct {
	Story      Story
	Failure    *Failure       // nil if it has passed
	Transcript string         // the script, with what each step came to in comments
	Counts     map[string]int // of what has happened in it
	steps      int            // how many have been played
}

// Play plays stories, and returns their results in the same order.
func Play(t *testing.T, stories []Story) []Result {
	t.Helper()
	results := make([]Result, len(stories))
	byPlan := map[string][]*Result{}
	for i, story := range stories {
		results[i].Story = story
		byPlan[story.plan()] = append(byPlan[story.plan()], &results[i])
	}
	for _, batch := range byPlan {
		dir, err := os.MkdirTemp("", "grouplog-stories-")
		if err != nil {
			t.Fatal(err)
		}
		memcluster.Test(t, func(t *testing.T, machines *memcluster.Machines) {
			s := &stage{dir: dir, machines: machines, backups: map[int]*backup.Backup{}}
			if err := s.play(t.Context(), batch); err != nil {
				t.Fatal(err)
			}
		})
		if err := os.RemoveAll(dir); err != nil {
			t.Fatal(err)
		}
	}
	return results
}

// play runs each story up to its next shared step, does that once for all of them, and goes on.
func (s *stage) play(ctx context.Context, batch []*Result) (err error) {
	if err := s.start(ctx, nil); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.stop()) }()
	if err := s.setUp(ctx); err != nil {
		return err
	}
	players := make([]*player, len(batch))
	for i, result := range batch {
		players[i] = newPlayer(s, i, result)
	}
	plan, _ := Parse(batch[0].Story.plan())
	for _, step := range append(plan, step{}) {
		var running sync.WaitGroup
		turns := make(chan struct{}, atOnce)
		for _, p := range players {
			turns <- struct{}{}
			running.Go(func() {
				p.playAct()
				<-turns
			})
		}
		running.Wait()
		switch step.verb {
		case "backup":
			err = s.backUp(ctx, step.number())
		case "trim":
			err = s.operator.Call(ctx, http.MethodPost, "/admin/v1/trim", map[string]time.Time{"before": time.Now()}, nil)
		case "restore":
			err = errors.Join(s.stop(), s.start(ctx, s.backups[step.number()]))
		}
		if err != nil {
			return fmt.Errorf("%v: %w", step, err)
		}
	}
	return nil
}

func (s *stage) start(ctx context.Context, from *backup.Backup) (err error) {
	s.restores++
	dir := filepath.Join(s.dir, fmt.Sprint("cluster", s.restores))
	s.cluster, err = localcluster.Start(ctx, localcluster.Options{Dir: dir, Backup: from, Nodes: 1, Shards: shards, Memory: "512MiB", Machines: s.machines})
	if err != nil {
		return err
	}
	s.operator = s.cluster.Admin()
	s.http = &http.Client{Timeout: time.Minute, Transport: &http.Transport{
		TLSClientConfig: s.cluster.TLS(), MaxIdleConnsPerHost: 2 * atOnce, DisableCompression: true,
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return s.machines.Dial(ctx, address) },
	}}
	return nil
}

func (s *stage) stop() error {
	if s.cluster == nil {
		return nil
	}
	s.http.CloseIdleConnections()
	return s.cluster.Close()
}

func (s *stage) backUp(ctx context.Context, name int) error {
	authority, err := pki.LoadAuthority(s.cluster.Dir())
	if err != nil {
		return err
	}
	authority.Dial = s.machines.Dial
	s.backups[name], err = backup.Take(ctx, s.operator, filepath.Join(s.dir, fmt.Sprint("backup", name)), backup.Options{Authority: authority})
	return err
}

// setUp makes the tokens, the links' certificate, and the rules and the policy that the model knows.
func (s *stage) setUp(ctx context.Context) (err error) {
	s.tokens = map[string]string{}
	for user, device := range map[string]string{"office": "office", users[0]: "tablet", users[1]: "tablet"} {
		s.tokens[user], err = s.cluster.IssueToken(auth.Claims{Device: device, User: user, Read: []string{"*/*"}, Write: []string{"*/*"}})
		if err != nil {
			return err
		}
	}
	rule := map[string]string{
		"type": recordType, "name": "stories", "message": "The story wants this refused.",
		"check": `new == null || !("bad" in new) && (region == old_region || !("pin" in new))`,
	}
	policy := office.Rule{Type: recordType, Field: slotNames[serverWins], Winner: office.WinnerServer}
	if err := errors.Join(s.operator.Call(ctx, http.MethodPost, rulebook.Path, rule, nil), s.operator.Call(ctx, http.MethodPost, office.PolicyPath, policy, nil)); err != nil {
		return err
	}
	time.Sleep(5 * time.Second) // until they are in force

	public, private, err := ed25519.GenerateKey(nil)
	if err != nil {
		return err
	}
	template := &x509.Certificate{DNSNames: []string{"link.invalid"}, NotAfter: time.Now().AddDate(1, 0, 0)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	if err != nil {
		return err
	}
	certificate, err := x509.ParseCertificate(der)
	if err != nil {
		return err
	}
	curves := []tls.CurveID{tls.X25519}
	s.linkTLS = &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: private}}, CurvePreferences: curves, SessionTicketsDisabled: true}
	s.tabletTLS = &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "link.invalid", CurvePreferences: curves}
	s.tabletTLS.RootCAs.AddCert(certificate)
	return nil
}

// request asks the node, and reads all of its answer.
func (s *stage) request(method, path string, header http.Header, body []byte) (*http.Response, []byte, error) {
	r, err := http.NewRequest(method, "https://"+s.cluster.Addrs()[0]+path, bytes.NewReader(body))
	if err != nil {
		return nil, nil, err
	}
	r.Header = header
	response, err := s.http.Do(r)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	return response, answer, err
}

// regionNames names a story's regions, so that A and C share a shard and B has the other, whichever number the story has.
func regionNames(story int) (names [regions]string) {
	for r := range region(regions) {
		for try := 0; names[r] == ""; try++ {
			name := fmt.Sprintf("%v%d-%d", r, story, try)
			if int(placement.ShardOf(name, shards)-placement.FirstRegionShard) == int(r)%shards {
				names[r] = name
			}
		}
	}
	return names
}
