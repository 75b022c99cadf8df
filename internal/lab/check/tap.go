package check

import (
	"cmp"
	"context"
	"crypto/ed25519"
	cryptorand "crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/grouplog/grouplog/proto/pb"
)

// tapName is the name in a tap's certificate.
const tapName = "tap.invalid"

// tap stands between one tablet and the cluster. It records their traffic, and plays a poor link.
type tap struct {
	*Workload
	who         identity
	address     string
	certificate []byte
	server      *http.Server
	running     sync.WaitGroup

	mu      sync.Mutex
	random  *rand.Rand
	steps   int
	current *tapped
	notice  []byte // for the tablet's next hint
	sent    []sentPart
}

// tapped is what passed through a tap during one sync. The tap's mutex guards it.
type tapped struct {
	step       string
	lossy      bool
	first      *pb.SyncRequest // which says what the tablet held before the sync
	positions  map[table][]uint64
	downloaded int
	sent       []sentPart // in this sync and all before it
}

func (w *Workload) newTap(who identity, random *rand.Rand) (*tap, error) {
	public, private, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	t := &tap{Workload: w, who: who, random: random}
	t.begin(false)
	template := &x509.Certificate{DNSNames: []string{tapName}, NotAfter: time.Now().AddDate(1, 0, 0)}
	t.certificate, err = x509.CreateCertificate(cryptorand.Reader, template, template, public, private)
	if err != nil {
		return nil, err
	}
	listener, err := w.listen()
	if err != nil {
		return nil, err
	}
	t.address = listener.Addr().String()
	t.server = &http.Server{Handler: t, ErrorLog: log.New(io.Discard, "", 0)} // killed tablets leave broken handshakes
	config := &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{t.certificate}, PrivateKey: private}}, GetConfigForClient: t.passNotice}
	t.running.Go(func() { _ = t.server.Serve(tls.NewListener(listener, config)) }) // it ends with close
	return t, nil
}

func (t *tap) close() {
	_ = t.server.Close() // only the listener's error, and it is not used again
	t.mu.Lock()
	t.current = nil
	t.mu.Unlock()
	t.running.Wait()
}

// begin starts the record of a sync, and returns what its requests must bear as their token.
func (t *tap) begin(lossy bool) (step string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.steps++
	t.current = &tapped{step: stepToken(t.who.user, t.steps), lossy: lossy, positions: map[table][]uint64{}}
	return t.current.step
}

// stepToken is an unsigned token, from which the library learns its user. The tap puts the real one in its place.
func stepToken(user string, step int) string {
	encode := base64.RawURLEncoding.EncodeToString
	return encode([]byte(`{"alg":"none"}`)) + "." + encode(fmt.Appendf(nil, `{"sub":%q,"jti":"%d"}`, user, step)) + "."
}

// end returns the record of the sync, which stragglers no longer change.
func (t *tap) end() (seen tapped) {
	t.mu.Lock()
	defer t.mu.Unlock()
	seen = *t.current
	seen.sent = slices.Clip(t.sent)
	t.current.positions = map[table][]uint64{}
	return seen
}

// inherit takes over what another tablet has been sent, for a copy of its store.
func (t *tap) inherit(from *tap) {
	from.mu.Lock()
	sent := slices.Clip(from.sent)
	from.mu.Unlock()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.sent = sent
}

// admit returns the sync that a request belongs to, and how many bytes of the reply the link will carry.
func (t *tap) admit(r *http.Request) (_ *tapped, budget int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.current == nil {
		panic(http.ErrAbortHandler)
	}
	t.running.Add(1)
	if r.Header.Get("Authorization") != "Bearer "+t.current.step {
		return &tapped{positions: map[table][]uint64{}}, 0 // a straggler is delivered, but nobody waits for the reply
	}
	if t.current.lossy && t.random.IntN(3) == 0 {
		return t.current, t.random.IntN(1 << t.random.IntN(17))
	}
	return t.current, 1 << 40
}

// ServeHTTP passes a request to the node that the tablet meant. Panicking with ErrAbortHandler drops the connection.
func (t *tap) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	seen, budget := t.admit(r)
	defer t.running.Done()
	body, err := io.ReadAll(r.Body)
	if err != nil || !slices.Contains(t.Addresses(), r.Host) || r.URL.Path != syncPath {
		panic(http.ErrAbortHandler)
	}
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	c, err := t.send(ctx, t.who, r.Host, body)
	if refused, ok := errors.AsType[*refusal](err); ok && refused.notice != nil {
		t.mu.Lock()
		t.notice = refused.notice
		t.mu.Unlock()
		panic(http.ErrAbortHandler)
	} else if ok {
		http.Error(w, string(refused.body), refused.status)
		return
	} else if err != nil {
		panic(http.ErrAbortHandler)
	}
	defer c.close()
	if c.upstream != nil {
		t.relayBothWays(ctx, cancel, w, c, seen, budget)
		return
	}
	w.Header().Set("Content-Type", "application/x-grouplog")
	for {
		f, err := c.next()
		if errors.Is(err, io.EOF) {
			return
		} else if err != nil {
			panic(http.ErrAbortHandler)
		}
		t.note(seen, c, f)
		_, err = w.Write(f.raw[:min(budget, len(f.raw))])
		budget -= len(f.raw)
		if errors.Join(err, http.NewResponseController(w).Flush()) != nil || budget < 0 {
			panic(http.ErrAbortHandler)
		}
	}
}

func (t *tap) note(seen *tapped, c *call, f frame) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if seen.first == nil {
		seen.first = c.request
	}
	seen.downloaded += len(f.snapshot) + len(f.log)
	switch m := f.message.(type) {
	case *pb.TableStart:
		seen.positions[c.table(m.Table)] = append(seen.positions[c.table(m.Table)], m.Position)
	case *pb.Part:
		id := groupID{c.open, m.Group}
		t.sent = append(t.sent, sentPart{versionID{id, m.Version}, m.Digest, cmp.Or(m.Position, c.position)})
		if m.Range != nil {
			t.history.locked(func() { t.history.ranges[id] = spanOf(m.Range) })
		}
		if m.Resumes {
			t.history.count("parts resumed", 1)
		}
	}
}
