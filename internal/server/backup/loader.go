package backup

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strconv"
	"sync"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/replica"
)

// LoadPath takes a shard's file by PUT, and by GET says whether the node has it. Its query has the new epoch, and the Shard as JSON.
const LoadPath = "/admin/v1/init/shard"

// loadedShard is the answer to both.
type loadedShard struct {
	Revision uint64 `json:"revision"` // its highest
	// Decompresses says that the node reads a compressed shard's file. One that does not would blame the file.
	Decompresses bool `json:"decompresses"`
}

// Loader takes a backup's shards into the store of a node that is not yet part of a cluster.
type Loader struct {
	ctx   context.Context
	store *store.Store
	epoch uint64
	// loading is read-locked by each request, and locked for good by Close.
	loading sync.RWMutex
	locks   sync.Map // replica.ShardID to *sync.Mutex: a retry may arrive before its first attempt has ended
}

// NewLoader returns a loader that serves until ctx ends.
func NewLoader(ctx context.Context, into *store.Store, epoch uint64) *Loader {
	return &Loader{ctx: ctx, store: into, epoch: epoch}
}

// Close waits for the requests, which end with the context, and closes the store.
func (l *Loader) Close() error {
	l.loading.Lock()
	return l.store.Close()
}

var errFormed = wire.Refuse(wire.CodeImpossible, "it is already part of a formed cluster")

// Holds fails unless the store has a shard at this Raft index. At 0 the shard must be empty.
func (l *Loader) Holds(id replica.ShardID, index uint64) error {
	_, err := l.held(id, index)
	return err
}

func (l *Loader) held(id replica.ShardID, index uint64) (loadedShard, error) {
	if !l.loading.TryRLock() {
		return loadedShard{}, errFormed
	}
	defer l.loading.RUnlock()
	shard, err := l.store.Shard(uint16(id))
	if err != nil {
		return loadedShard{}, err
	}
	if shard.Applied() != index {
		return loadedShard{}, wire.Refuse(record.CodePrecondition, "its shard %d is at entry %d, and the cluster starts at %d", id, shard.Applied(), index)
	}
	revision, err := shard.HighestRevision()
	return loadedShard{Revision: revision, Decompresses: true}, err
}

func (l *Loader) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var shard Shard
	err := json.Unmarshal([]byte(r.URL.Query().Get("shard")), &shard)
	switch {
	case err != nil:
		err = wire.Refuse(wire.CodeMalformed, "bad shard: %v", err)
	case r.URL.Query().Get("epoch") != strconv.FormatUint(l.epoch, 10):
		// The old identities have the same CA, and under their epoch tablets would not notice the restore.
		err = wire.Refuse(wire.CodeImpossible, "its identity file is not from this restore: copy the new one, and empty its data folder")
	case r.Method == http.MethodPut:
		err = l.load(w, r, shard)
	}
	var loaded loadedShard
	if err == nil {
		loaded, err = l.held(shard.ID, shard.Index)
	}
	admin.Reply(w, loaded, err)
}

func (l *Loader) load(w http.ResponseWriter, r *http.Request, shard Shard) error {
	if !l.loading.TryRLock() {
		return errFormed
	}
	defer l.loading.RUnlock()
	lock, _ := l.locks.LoadOrStore(shard.ID, new(sync.Mutex))
	lock.(*sync.Mutex).Lock()
	defer lock.(*sync.Mutex).Unlock()

	control := http.NewResponseController(w)
	defer context.AfterFunc(l.ctx, func() { _ = control.SetReadDeadline(clock.Now()) })() // fails only on a closed connection
	var broken error
	_, err := install(l.ctx, l.store, shard, readerFunc(func(p []byte) (n int, err error) {
		err = control.SetReadDeadline(clock.Now().Add(silence))
		if err == nil {
			n, err = r.Body.Read(p)
		}
		if !errors.Is(err, io.EOF) {
			broken = err
		}
		return n, err
	}))
	if err == nil || broken != nil || l.ctx.Err() != nil {
		return err
	}
	return wire.Refuse(wire.CodeImpossible, "cannot load the shard: %v", err)
}
