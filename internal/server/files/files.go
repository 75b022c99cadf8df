// Package files keeps attachments: it takes resumable uploads, copies them to enough nodes or to a bucket, serves them to those who
// may read a record that names them, and repairs and collects them.
//
// Only a file's catalog rows go through Raft, in the shard that its hash picks. Its bytes go from disk to disk in small buffers.
// Bytes are stored before the catalog names them and deleted after it has stopped, so a crash leaves at worst a copy for the sweep.
package files

import (
	"context"
	"io"
	"math"
	"net/http"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/peer"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/internal/server/gateway"
	"github.com/grouplog/grouplog/internal/server/route"
)

const (
	// transferBytes is the share of a node's memory that it must have for each transfer, which uses about a third of that.
	transferBytes = 256 << 10
	// A transfer opens a file and streams to peers, which must not take the files that the store and the Raft log count on.
	openFilesPerTransfer = 32
	transfersPerToken    = 32
)

// Service is one node's part in attachments.
type Service struct {
	// Retention is how long the log is kept. Set it before Run. Staged content holds records, so no partial upload outlasts that.
	Retention func() time.Duration

	router      *route.Router
	cluster     *cluster.Cluster
	host        *replica.Host
	transport   *peer.Transport
	disk        *disk
	catalog     catalog
	nodes       nodeCalls
	buckets     buckets
	repairs     repairs
	summing     *chores
	mending     *chores
	hailing     *chores
	deciding    hashLocks
	readers     readers
	erasing     erasing
	pulls       sync.Map // a semaphore for each source
	stalls      sync.Map // by peer, when it last kept a reader waiting too long
	repairPulls hashLocks

	receivedBytes, servedBytes, copiedBytes prometheus.Counter

	maxTransfers int
	bucketSwept  time.Time // only the sweep uses it

	mu        sync.Mutex
	transfers int
	bySubject map[string]int
}

// New returns a service that keeps its files in dir. Call it before the transport starts.
func New(router *route.Router, c *cluster.Cluster, host *replica.Host, transport *peer.Transport, system vfs.FS, dir string, memory int64, metrics prometheus.Registerer) (*Service, error) {
	d, err := openDisk(system, dir, c.Disk)
	if err != nil {
		return nil, err
	}
	var openFiles syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &openFiles); err != nil {
		return nil, err
	}
	transfers := min(uint64(memory)/transferBytes, openFiles.Cur/openFilesPerTransfer)
	s := &Service{router: router, cluster: c, host: host, transport: transport, disk: d, maxTransfers: int(transfers), bySubject: map[string]int{}}
	s.buckets.opened = map[uint32]*bucket{}
	s.summing, s.mending, s.hailing = newChores(summingAtOnce), newChores(repairsAtOnce), newChores(math.MaxInt64)
	transferred := promauto.With(metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "grouplog_file_bytes_total", Help: "Bytes of attachments: received from clients, served to them, or copied from other nodes.",
	}, []string{"way"})
	s.receivedBytes, s.servedBytes, s.copiedBytes = transferred.WithLabelValues("received"), transferred.WithLabelValues("served"), transferred.WithLabelValues("copied")
	s.registerCatalog()
	s.registerNodeCalls()
	s.registerReaders()
	s.erasing.op = route.OnLeader(router, "files.erase", s.answerErasing)
	s.watchNodes()
	return s, nil
}

// Mount adds the routes of tablets and the office.
func (s *Service) Mount(public *http.ServeMux) {
	public.Handle("PUT "+wire.FilesPath+"{hash}", s.authenticated(s.serveUpload))
	public.Handle("GET "+wire.FilesPath+"{hash}", s.authenticated(s.serveByHash))
	public.Handle("GET /v1/tables/{region}/{type}/records/{id}/files/{hash}", s.authenticated(s.serveDownload))
}

// authenticated runs serve with a context that ends when the token is revoked. serve returns an error only before it has answered.
func (s *Service) authenticated(serve func(http.ResponseWriter, *http.Request, *auth.Grant) error) http.Handler {
	verifier := s.cluster.Verifier()
	run := func(w http.ResponseWriter, r *http.Request) error {
		if err := s.cluster.CheckErased(); err != nil {
			return err
		}
		grant, err := gateway.Authenticate(verifier, r)
		if err != nil && wire.RefusalFor(err).Code == wire.CodeEraseOrdered && r.Method == http.MethodPut {
			token, _ := auth.Bearer(r.Header.Get("Authorization"))
			grant, err = verifier.VerifyOrSurrender(token)
		}
		if err != nil {
			return err
		}
		if !s.admit(grant.Subject) {
			return &wire.Refusal{Code: wire.CodeOverloaded, Message: "this node or this token has too many transfers under way", RetryAfterMS: 2000}
		}
		defer s.release(grant.Subject)
		ctx, stop := verifier.Watch(r.Context(), grant)
		defer stop()
		r = r.WithContext(ctx)
		r.Body = expiringBody{r.Body, grant}
		return serve(w, r, grant)
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// Without this, net/http would read the rest of a refused upload before it sent the refusal.
		_ = http.NewResponseController(w).EnableFullDuplex()
		if err := run(w, r); err != nil {
			if r.ContentLength != 0 {
				w.Header().Set("Connection", "close")
			}
			gateway.TokenRefusal(err).Write(w)
		}
	})
}

// An expiringBody takes no bytes that arrive after its token has expired. The upload resumes with a new one.
type expiringBody struct {
	io.ReadCloser
	grant *auth.Grant
}

func (b expiringBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if expired := b.grant.CheckExpiry(); expired != nil {
		// Tablets get a new token only when a whole request is refused, as the next will be.
		return 0, wire.Refuse(wire.CodeUnavailable, "%v", expired)
	}
	return n, err
}

func (s *Service) admit(subject string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.transfers >= s.maxTransfers || s.bySubject[subject] >= transfersPerToken {
		return false
	}
	s.transfers++
	s.bySubject[subject]++
	return true
}

func (s *Service) release(subject string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.transfers--
	s.bySubject[subject]--
	if s.bySubject[subject] == 0 {
		delete(s.bySubject, subject)
	}
}

// Run repairs, collects and sweeps until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var loops sync.WaitGroup
	loops.Go(func() { s.repairLoop(ctx) })
	loops.Go(func() { s.surveyLoop(ctx) })
	sweeps := make(chan Settings)
	loops.Go(func() { s.collectLoop(ctx, sweeps) })
	loops.Go(func() { s.expireLoop(ctx) })
	loops.Go(func() { s.scrubLoop(ctx, sweeps) })
	loops.Go(func() { s.readersLoop(ctx) })
	loops.Go(func() { s.listedLoop(ctx) })
	loops.Wait()
	s.mending.stop()
	s.summing.stop()
	s.hailing.stop()
}
