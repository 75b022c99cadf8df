// Package replycache answers popular requests for the tables of shards that a node does not hold. Devices that last synced between
// the same two writes ask the same, and get the same bytes. Each use follows a check that the table's ETag has not changed since, so
// a cached reply is what a holder would send after a barrier.
package replycache

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"
	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/base/cache"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

const (
	// A request is popular from its third hit. Two may be one device and its retry.
	popularFrom = 3
	// A cached reply takes at most a quarter of the cache, and this many bytes.
	largestReply = 16 << 20
	// parallelFetches bounds the replies that are on their way into memory. Others are passed through meanwhile.
	parallelFetches = 4
	// cachedNumber stands for the table's number in a cached reply.
	cachedNumber = 0
)

var errNotCacheable = errors.New("the reply cannot be cached")

// Config says how a cache reaches the shards' holders.
type Config struct {
	Memory       int64
	Shards       int // every shard's id is below it
	FetchTimeout time.Duration
	Metrics      prometheus.Registerer
	// Check asks a holder, which passes a barrier first, for the ETags of some tables. Each attempt should ask another holder.
	Check func(ctx context.Context, shard, attempt int, tables []*pb.TableRequest) (*pb.TableETags, error)
	// Fetch asks a holder for the reply to one table.
	Fetch func(context.Context, *pb.TablesCall) (*Fetched, error)
}

// Fetched is a holder's reply, whose frames have not been read yet.
type Fetched struct {
	Header   *pb.TablesHeader
	Frames   *bufio.Reader
	Oversize bool // it passes the call's limit, so no frames follow
	io.Closer
}

// Cache is one node's cached replies.
type Cache struct {
	config   Config
	seed     maphash.Seed
	cached   cache.Cache[string, *cachedReply]
	checkers []checker // by shard
	fetches  singleflight.Group
	fetching *semaphore.Weighted
	pinned   pinnedBytes
	replies  *prometheus.CounterVec

	// hits counts recent requests: a hash in the high bits, and the count in the low byte. A collision starts a count again.
	hits [4096]atomic.Uint64
}

// cachedReply is one table's reply. It never changes.
type cachedReply struct {
	key string
	tableVersion
	header   *pb.TablesHeader
	start    *pb.TableStart // nil if the reply is empty
	parts    []byte         // all between the table's start and its end
	oversize bool           // it has not been cached, and is not worth asking for again
}

// New returns an empty cache.
func New(config Config) *Cache {
	c := &Cache{
		config: config, seed: maphash.MakeSeed(), fetching: semaphore.NewWeighted(parallelFetches),
		pinned: pinnedBytes{limit: config.Memory}, checkers: make([]checker, config.Shards),
	}
	c.replies = promauto.With(config.Metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "grouplog_kept_replies_total", Help: "Popular tables of shards that this node does not hold: sent from its memory, or fetched first.",
	}, []string{"result"})
	c.cached = cache.New[string](config.Memory, func(k *cachedReply) int {
		return len(k.key) + cap(k.parts) + proto.Size(k.start) + 8*proto.Size(k.header) + 512
	})
	for shard := range c.checkers {
		c.checkers[shard].ask = func(ctx context.Context, attempt int, tables []*pb.TableRequest) (*pb.TableETags, error) {
			return config.Check(ctx, shard, attempt, tables)
		}
	}
	return c
}

// Scale bounds the cached replies to a share of their memory.
func (c *Cache) Scale(share float64) { c.cached.Scale(share) }

// Answer returns nil unless every table of the call is popular and can be had.
func (c *Cache) Answer(ctx context.Context, call *pb.TablesCall) *Answer {
	if call.HeadsOnly || slices.ContainsFunc(call.Tables, particular) {
		return nil
	}
	keys, popular := make([]string, len(call.Tables)), true
	for i := range call.Tables {
		key, err := proto.Marshal(alone(call, i))
		if err != nil {
			return nil
		}
		keys[i] = string(key)
		popular = c.popular(keys[i]) && popular
	}
	if !popular {
		return nil
	}
	checked := c.checkers[call.Shard].check(ctx, call.Tables)
	if checked == nil {
		return nil
	}
	a := &Answer{call: call, pinned: &c.pinned}
	for i, request := range call.Tables {
		now := checked.tableVersion(request)
		reply, ok := c.cached.GetIfPresent(keys[i])
		if ok && reply.current(now) {
			c.replies.WithLabelValues("sent").Inc()
		} else {
			reply = c.fetchShared(ctx, keys[i], alone(call, i), checked)
			if reply == nil || !reply.current(now) {
				return nil
			}
		}
		a.replies, a.positions = append(a.replies, reply), append(a.positions, max(reply.position, now.position))
	}
	if !c.pinned.pin(a.replies) {
		return nil
	}
	return a
}

// particular reports whether a reply is for one device alone: it resumes a download, repairs a copy, or tells of the device's adds or writers,
// who can get further while the table's ETag stays.
func particular(request *pb.TableRequest) bool {
	return len(request.Staged)+len(request.Summaries) > 0 || len(request.Writers)+len(request.Repeats) > 0 || slices.ContainsFunc(request.Cursors, (*pb.Cursor).GetRepair)
}

// alone returns the call for one of its tables, with nothing in it that is particular to the device.
func alone(call *pb.TablesCall, i int) *pb.TablesCall {
	return &pb.TablesCall{Shard: call.Shard, Tables: call.Tables[i : i+1], Numbers: []uint32{cachedNumber}, OnlyChanges: call.OnlyChanges, Live: call.Live, Encoding: call.Encoding}
}

// popular counts a hit, and reports whether the request has had enough of them.
func (c *Cache) popular(key string) bool {
	if reply, ok := c.cached.GetIfPresent(key); ok {
		return !reply.oversize
	}
	hash := maphash.String(c.seed, key)
	slot, first := &c.hits[hash%uint64(len(c.hits))], hash&^0xff|1
	count := slot.Load() - first + 1
	if count > popularFrom {
		count = 0 // the slot was another request's
	}
	slot.Store(first + min(count, popularFrom-1))
	return count+1 >= popularFrom
}

// current reports whether the reply is of the table as it was checked, or of a later one, and holds nothing that has been trimmed.
func (k *cachedReply) current(checked tableVersion) bool {
	if len(k.parts) > 0 && (k.erased.GetPosition() < checked.erased.GetPosition() || k.erased.GetModels() < checked.erased.GetModels() ||
		k.erased.GetRedacted() < checked.erased.GetRedacted()) {
		return false
	}
	return !k.oversize && (k.etag == checked.etag || k.start != nil && k.position >= checked.position)
}

// fetchShared fetches a reply once for all who saw the same table, and caches it. It returns nil if that fails.
func (c *Cache) fetchShared(ctx context.Context, key string, call *pb.TablesCall, checked *check) *cachedReply {
	reply, err, _ := c.fetches.Do(fmt.Sprint(checked.tableVersion(call.Tables[0]).etag, " ", key), func() (any, error) {
		if !c.fetching.TryAcquire(1) {
			return nil, errNotCacheable
		}
		defer c.fetching.Release(1)
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), c.config.FetchTimeout)
		defer cancel()
		call.Applied, call.Etag, call.Limit = checked.reply.Applied, true, uint64(min(largestReply, c.config.Memory/4))
		reply, err := c.fetch(ctx, call)
		if err == nil {
			reply.key = key
			c.cached.Set(key, reply)
			c.replies.WithLabelValues("fetched").Inc()
		}
		return reply, err
	})
	if err != nil {
		return nil
	}
	return reply.(*cachedReply)
}

func (c *Cache) fetch(ctx context.Context, call *pb.TablesCall) (*cachedReply, error) {
	answer, err := c.config.Fetch(ctx, call)
	if err != nil {
		return nil, err
	}
	defer answer.Close() //nolint:errcheck // it has only been read
	if answer.Oversize {
		return &cachedReply{oversize: true}, nil
	}
	if len(answer.Header.Refused) > 0 {
		return nil, errNotCacheable
	}
	reply := &cachedReply{header: proto.CloneOf(answer.Header), tableVersion: tableVersion{etag: answer.Header.Etag, erased: answer.Header.Erased}}
	_, payload, err := wire.ReadFrame(answer.Frames)
	if err == io.EOF && call.OnlyChanges {
		return reply, nil
	} else if err != nil {
		return nil, err
	}
	reply.start = new(pb.TableStart)
	if err := proto.Unmarshal(payload, reply.start); err != nil {
		return nil, err
	}
	rest, err := io.ReadAll(answer.Frames)
	if err != nil {
		return nil, err
	}
	end, err := wire.AppendFrame(nil, wire.TableEnd, &pb.TableEnd{Table: cachedNumber})
	parts, ended := bytes.CutSuffix(rest, end)
	if err != nil || !ended {
		return nil, errNotCacheable
	}
	reply.parts, reply.position = parts, record.Position(reply.start.Position)
	return reply, nil
}
