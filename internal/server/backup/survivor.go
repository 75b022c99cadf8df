package backup

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"strconv"
	"sync/atomic"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/internal/server/backup/chain"
)

// These routes need no quorum, and so cannot be sure of the latest operator credential. They take the CA's signature too.
const (
	isolatePath  = "/admin/v1/init/survivor/isolate"
	snapshotPath = "/admin/v1/init/survivor/snapshot" // ?shard=N
	entriesPath  = "/admin/v1/init/survivor/entries"  // ?shard=N&after=I&through=J gives runs
	succeedPath  = "/admin/v1/init/survivor/succeed"
)

func textToSign(c pki.Charter) string { return "form a cluster from the survivors of " + c.Name() }

// Survivor is a node's part in forming a new cluster when too few are left for a quorum.
type Survivor struct {
	Cluster *cluster.Cluster
	Host    *replica.Host
	Store   *store.Store
	// Isolate cuts the node off from its peers and tablets, until it is started again.
	Isolate func() error
	// Succeed has it start again with a new identity, as a founder.
	Succeed func(*pki.Identity) error

	isolated atomic.Bool
}

// remnant is what an isolated node has.
type remnant struct {
	Ends     map[replica.ShardID]replica.LogEnd `json:"ends"`
	Settings settings                           `json:"settings"`
}

// Mount adds the operator routes.
func (s *Survivor) Mount(operator *http.ServeMux) {
	operator.Handle("POST "+isolatePath, s.signed(admin.JSON(s.isolate)))
	operator.Handle("GET "+snapshotPath, s.signed(s.streaming(s.sendSnapshot)))
	operator.Handle("GET "+entriesPath, s.signed(s.streaming(s.sendEntries)))
	operator.Handle("POST "+succeedPath, s.signed(admin.Action(func(_ context.Context, next pki.Identity) error { return s.Succeed(&next) })))
}

func (s *Survivor) signed(route http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !s.Cluster.LatestTrust().Signed(textToSign(s.Cluster.Charter()), r.Header.Get(admin.SignatureHeader)) {
			admin.Reply(w, nil, wire.Refuse(wire.CodeImpossible, "this needs the key of the cluster's present CA: name its latest folder with --old-dir"))
			return
		}
		route.ServeHTTP(w, r)
	})
}

func (s *Survivor) isolate(context.Context, struct{}) (left remnant, err error) {
	if err := s.Isolate(); err != nil {
		return left, err
	}
	s.isolated.Store(true)
	left.Settings.Values, left.Settings.Index = s.Cluster.AllSettings()
	left.Ends, err = s.Host.LogEnds()
	return left, err
}

// streaming adapts a function that writes an answer, given the numbers in the query.
func (s *Survivor) streaming(send func(w io.Writer, number func(name string) uint64) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !s.isolated.Load() {
			admin.Reply(w, nil, wire.Refuse(wire.CodeImpossible, "this node has restarted meanwhile: run the command again"))
			return
		}
		err := send(w, func(name string) uint64 {
			number, _ := strconv.ParseUint(r.FormValue(name), 10, 64) // 0 names nothing
			return number
		})
		if err != nil {
			slog.Warn("cannot send what this node has of a shard", "shard", r.FormValue("shard"), "error", err)
			panic(http.ErrAbortHandler) // or the body would seem complete
		}
	})
}

func (s *Survivor) sendSnapshot(w io.Writer, number func(string) uint64) error {
	shard, err := s.Store.Shard(uint16(number("shard")))
	if err != nil {
		return err
	}
	snapshot, err := shard.RaftSnapshot()
	if err != nil {
		return err
	}
	_, err = snapshot.WriteTo(w)
	return errors.Join(err, snapshot.Close())
}

func (s *Survivor) sendEntries(w io.Writer, number func(string) uint64) error {
	shard, through := replica.ShardID(number("shard")), number("through")
	for after := number("after"); after < through; {
		entries, err := s.Host.StoredEntries(shard, after, through, copyBytes)
		if err == nil {
			_, err = w.Write(chain.EncodeRun(shard, after+1, entries))
		}
		if err != nil {
			return err
		}
		after += uint64(len(entries))
	}
	return nil
}
