package cluster

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/erasure"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// Erasures of records are among the settings, so that every node has them in memory and a restore carries them as it does revocations.
// None is ever taken back. Package erasures carries them out.
const (
	erasurePrefix = OwnPrefix + "erasure/" // its name: a pb.Erasure
	// erasuresKey holds the count of forks at which all shards were last known to have carried out the numbered ones.
	// A restore drops it. Every change of an erasure writes it too, so that no two draw the same number.
	erasuresKey = OwnPrefix + "erasures-checked"
)

// ErasuresPath takes a list of ErasureOrder by POST.
const ErasuresPath = "/admin/v1/erasures"

// ErasureOrder is an erasure as the operator gives it. The logs keep this, so it has all that a restore needs.
type ErasureOrder struct {
	Name   string   `json:"name"` // random, so that the request can be repeated
	Region string   `json:"region"`
	Type   string   `json:"type"`
	ID     string   `json:"id"`
	Fields []string `json:"fields,omitempty"`
	// Regions are the others that have held the record, and Published says that PostgreSQL owns its type.
	Regions   []string `json:"regions,omitempty"`
	Published bool     `json:"published,omitempty"`
}

// Erasure returns the order as it is first stored.
func (o ErasureOrder) Erasure(at time.Time) *pb.Erasure {
	e := &pb.Erasure{Name: o.Name, Region: o.Region, Type: o.Type, Id: o.ID, Fields: o.Fields, Published: o.Published, OrderedMs: at.UnixMilli()}
	e.Positions = map[string]uint64{o.Region: 0}
	for _, region := range o.Regions {
		e.Positions[region] = 0
	}
	return e
}

func encodeErasure(e *pb.Erasure) []byte {
	value, _ := proto.MarshalOptions{Deterministic: true}.Marshal(e) // its strings have come as JSON, and so are UTF-8
	return value
}

// erasures is the settings' erasures, decoded.
type erasures struct {
	*erasure.Set
	byValue map[string]*pb.Erasure
}

func (c *Cluster) adoptErasures() {
	var known map[string]*pb.Erasure
	if last := c.erasures.Load(); last != nil {
		known = last.byValue
	}
	stored := c.List(erasurePrefix)
	next, all := &erasures{byValue: make(map[string]*pb.Erasure, len(stored))}, make([]*pb.Erasure, 0, len(stored))
	for key, value := range stored {
		e := known[string(value)]
		if e == nil {
			e = new(pb.Erasure)
			if err := proto.Unmarshal(value, e); err != nil {
				slog.Error("cannot read an erasure", "setting", key, "error", err)
				continue
			}
		}
		next.byValue[string(value)], all = e, append(all, e)
	}
	next.Set = erasure.NewSet(all...)
	c.erasures.Store(next)
}

// Erasures returns those that this node has heard of. The caller must not change them.
func (c *Cluster) Erasures() *erasure.Set {
	if all := c.erasures.Load(); all != nil {
		return all.Set
	}
	return nil
}

// OrderErasures stores those of these that are new.
func (c *Cluster) OrderErasures(ctx context.Context, orders []ErasureOrder) error {
	return c.transact(ctx, func() (map[string][]byte, error) {
		writes := map[string][]byte{}
		for _, o := range orders {
			if _, known := c.Get(erasurePrefix + o.Name); !known {
				writes[erasurePrefix+o.Name] = encodeErasure(o.Erasure(c.Now()))
			}
		}
		if c.settingsBytes() > mostBytesForLists { // the rest is for shutting out a stolen tablet
			return nil, wire.Refuse(wire.CodeImpossible, "the settings have reached %d MiB, and take no more erasures: %s", mostBytesForLists>>20, fewerSettings)
		}
		if c.Erasures() == nil {
			writes[erasuresKey] = strconv.AppendUint(nil, c.Forks(), 10)
		}
		return writes, nil
	})
}

// WidenErasures stores erasures that have gained regions. They are under way again.
func (c *Cluster) WidenErasures(ctx context.Context, all []*pb.Erasure) error {
	return c.storeErasures(ctx, all, func(e *pb.Erasure, _ uint64) { e.Number = 0 })
}

// NumberErasures stores erasures that have taken effect, with their positions. Tablets and connectors then learn of them.
func (c *Cluster) NumberErasures(ctx context.Context, all []*pb.Erasure) error {
	return c.storeErasures(ctx, all, func(e *pb.Erasure, next uint64) { e.Number = next })
}

const erasuresPerChange = 500

func (c *Cluster) storeErasures(ctx context.Context, all []*pb.Erasure, number func(e *pb.Erasure, next uint64)) error {
	for some := range slices.Chunk(all, erasuresPerChange) {
		err := c.transact(ctx, func() (map[string][]byte, error) {
			checked, _ := c.Get(erasuresKey)
			// Numbers follow the clock, so that they go on rising after a restore that has lost the last ones.
			writes, next := map[string][]byte{erasuresKey: checked}, max(c.Erasures().Through()+1, uint64(c.Now().UnixMilli()))
			for i, e := range some {
				e = proto.CloneOf(e)
				number(e, next+uint64(i))
				writes[erasurePrefix+e.Name] = encodeErasure(e)
			}
			return writes, nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// ErasuresChecked reports whether the shards are known to have carried out the numbered erasures. A restore or a fork may have undone them.
func (c *Cluster) ErasuresChecked() bool {
	checked, _ := c.Get(erasuresKey)
	return c.Erasures() == nil || string(checked) == strconv.FormatUint(c.Forks(), 10)
}

// NoteErasuresChecked makes that true, unless the count of forks has risen meanwhile.
func (c *Cluster) NoteErasuresChecked(ctx context.Context, forks uint64) error {
	return c.Set(ctx, erasuresKey, strconv.AppendUint(nil, forks, 10))
}

// CheckErased returns a retryable refusal while a restored cluster may still hold what has been erased since its backup.
func (c *Cluster) CheckErased() error {
	if c.Erasures() == nil {
		return nil
	}
	if _, checked := c.Get(erasuresKey); checked {
		return nil
	}
	return wire.Refuse(wire.CodeUnavailable, "the cluster has been restored, and is first erasing again what had been erased")
}

// Erasing serves a route that orders erasures. Like a withdrawal of access, it succeeds only if no restore could undo it in silence.
func (c *Cluster) Erasing(order func(context.Context, []ErasureOrder) error) http.Handler {
	return withdrawal(c, order, nil)
}

// ConnectorsErased returns, by database, the number up to which its connector has reported the erasures as carried out.
func (c *Cluster) ConnectorsErased() map[string]uint64 {
	through := map[string]uint64{}
	for _, s := range c.connectors() {
		through[s.Database] = s.ErasedThrough
	}
	return through
}

func isErasure(key string) bool { return strings.HasPrefix(key, erasurePrefix) }

// AddErasures takes in those of a logged request that the settings lack, and reports whether the request is whole.
func (g *Genesis) AddErasures(request string, at time.Time) bool {
	var orders []ErasureOrder
	err := json.Unmarshal([]byte(request), &orders)
	for _, o := range orders {
		if g.Settings[erasurePrefix+o.Name] == nil {
			g.Settings[erasurePrefix+o.Name] = encodeErasure(o.Erasure(at))
		}
	}
	return err == nil
}
