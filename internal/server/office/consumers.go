package office

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/internal/server/route"
)

const (
	consumerPrefix = "office/consumer/"
	maxConsumers   = 100
	defaultHold    = 7 * 24 * time.Hour
	maxHold        = 30 * 24 * time.Hour
)

// Consumer is a named place in the feed. The cluster keeps its cursor, and holds back trimming for it.
type Consumer struct {
	Name string `json:"name"`
	Filter
	Device string `json:"device"` // whose tokens may read and commit it
	// HoldSeconds caps how much longer than usual changes are kept for it.
	HoldSeconds int64     `json:"hold_seconds"`
	Cursor      string    `json:"cursor"`
	Committed   time.Time `json:"committed"`
	// Reads is the read scopes with which its device last used it. It is stored, and not shown.
	Reads []string `json:"reads,omitzero"`
	// State is set in lists: current, behind, or expired once changes after the cursor have been trimmed. Only the changes that its
	// device may read count. So until that has used it, another's list says "unused" in place of the last two.
	State string `json:"state,omitzero"`
}

// Consumers is those that the token may use.
type Consumers struct {
	Consumers []Consumer `json:"consumers"`
}

// readsAll reports whether the token's scopes are unlimited: no other scope matches a name that no table can have.
func readsAll(grant *auth.Grant) bool { return grant.CanRead("\x00", "\x00") }

func (c *Consumer) usableBy(grant *auth.Grant) bool {
	return c.Device == grant.Device || readsAll(grant)
}

// A consumer costs every node disk space, so a tablet's token cannot make one.
var errNotOffice = wire.Refuse(wire.CodeForbidden, "only a token that may read %s can add or remove a consumer", auth.Everything)

func noConsumer(name string) error {
	return wire.Refuse(wire.CodeNotFound, "there is no consumer %.60q for this token", name)
}

func (s *Settings) consumers(ctx context.Context) ([]Consumer, error) {
	if err := s.cluster.Refresh(ctx); err != nil {
		return nil, err
	}
	stored := s.cluster.List(consumerPrefix)
	consumers := make([]Consumer, len(stored))
	for i, key := range slices.Sorted(maps.Keys(stored)) {
		if err := json.Unmarshal(stored[key], &consumers[i]); err != nil {
			return nil, fmt.Errorf("read setting %s: %w", key, err)
		}
	}
	return consumers, nil
}

func (s *Server) consumerFor(ctx context.Context, r *request, name string) (Consumer, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	consumers, err := s.consumers(ctx)
	i := slices.IndexFunc(consumers, func(c Consumer) bool { return c.Name == name && c.usableBy(r.grant) })
	if i < 0 {
		return Consumer{}, cmp.Or(err, noConsumer(name))
	}
	if c := consumers[i]; !c.noteReader(r.grant) {
		return c, nil
	}
	if err := s.checkNothingSkipped(ctx, r, consumers[i]); err != nil {
		return Consumer{}, err
	}
	return s.updateConsumer(ctx, name, func(c *Consumer) error {
		if c.Name == "" || !c.usableBy(r.grant) {
			return noConsumer(name)
		}
		c.noteReader(r.grant)
		return nil
	})
}

// checkNothingSkipped refuses a token that reads a table which the consumer's last one did not, since the cursor may have passed its changes.
func (s *Server) checkNothingSkipped(ctx context.Context, r *request, c Consumer) error {
	if c.Reads == nil {
		return nil
	}
	t, err := s.gainedTable(ctx, r, c.Filter, c.Reads)
	if t == nil {
		return err
	}
	return wire.Refuse(wire.CodeImpossible, "consumer %q may have skipped changes that its last token could not read, such as those of %q in %q: "+
		"give it an earlier cursor, or export those tables and set its device again", c.Name, t.Type, t.Region)
}

// noteReader keeps a token's scopes if it is the consumer's own device's, and reports whether they are new.
func (c *Consumer) noteReader(grant *auth.Grant) bool {
	reads := append(slices.Clip(grant.ReadScopes), auth.RegionScope(record.FleetRegion))
	if c.Device != grant.Device || slices.Equal(c.Reads, reads) {
		return false
	}
	c.Reads = reads
	return true
}

func (s *Server) listConsumers(ctx context.Context, r *request) (any, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	consumers, err := s.consumers(ctx)
	if err != nil {
		return nil, err
	}
	consumers = slices.DeleteFunc(consumers, func(c Consumer) bool { return !c.usableBy(r.grant) })
	for i := range consumers {
		consumers[i].State, err = s.stateOf(ctx, consumers[i], r)
		if err != nil {
			return nil, err
		}
		consumers[i].Reads = nil
	}
	return Consumers{consumers}, nil
}

func (s *Server) stateOf(ctx context.Context, c Consumer, r *request) (string, error) {
	c.noteReader(r.grant)
	at, err := s.decodeCursor(c.Cursor, c.Filter)
	if err != nil {
		return "expired", nil // it is from before a restore
	}
	all, err := s.allCounters(ctx, c.Filter)
	if err != nil {
		return "", err
	}
	state := "current"
	for i, shard := range s.shardsOf(c.Filter) {
		if all[i].Position == at.positions[i] || state == "behind" && all[i].Horizon <= at.positions[i] {
			continue
		}
		// With no room for a change, the read stops at the first.
		found, err := s.feed(ctx, shard, feedQuery{View: tableScope{Filter: c.Filter, Token: r.token, Within: c.Reads}, After: at.positions[i], Seen: at.fingerprints[shard], Through: all[i].Position})
		expired := err != nil && slices.Contains([]string{errExpired.Code, errForked.Code}, wire.RefusalFor(err).Code)
		switch {
		case c.Reads == nil && (expired || found.More):
			return "unused", nil
		case expired:
			return "expired", nil
		case err != nil:
			return "", err
		case found.More:
			state = "behind"
		}
	}
	return state, nil
}

// ConsumerSetup creates a consumer, or changes what is set.
type ConsumerSetup struct {
	Filter
	Device      string `json:"device,omitzero"`
	HoldSeconds *int64 `json:"hold_seconds,omitzero"`
	Cursor      string `json:"cursor,omitzero"` // a new consumer's default is FromNow
}

func (s *Server) putConsumer(ctx context.Context, r *request) (any, error) {
	if !readsAll(r.grant) {
		return nil, errNotOffice
	}
	var setup ConsumerSetup
	name := r.pathName("name")
	if err := cmp.Or(checkName("consumer's name", name), r.decode(&setup), setup.check(r.grant)); err != nil {
		return nil, err
	}
	if hold := setup.HoldSeconds; hold != nil && (*hold < 0 || *hold > int64(maxHold.Seconds())) || len(setup.Device) > auth.MaxDeviceBytes {
		return nil, wire.Refuse(wire.CodeMalformed, "hold_seconds must be from 0 to %.0f, and device at most %d bytes", maxHold.Seconds(), auth.MaxDeviceBytes)
	}
	r.writing = true
	return s.updateConsumer(ctx, name, func(c *Consumer) error {
		from := setup.Cursor
		if c.Name == "" {
			if len(s.cluster.List(consumerPrefix)) >= maxConsumers {
				return wire.Refuse(wire.CodeTooLarge, "a cluster may have at most %d consumers", maxConsumers)
			}
			*c, from = Consumer{Name: name, Filter: setup.Filter, Device: r.grant.Device, HoldSeconds: int64(defaultHold.Seconds())}, cmp.Or(from, FromNow)
		} else if setup.Filter != (Filter{}) && setup.Filter != c.Filter {
			return wire.Refuse(wire.CodeImpossible, "consumer %q has another region or type: remove it first", name)
		}
		if setup.Device != "" || from != "" {
			c.Device, c.Reads = cmp.Or(setup.Device, c.Device), nil
			c.noteReader(r.grant)
		}
		if setup.HoldSeconds != nil {
			c.HoldSeconds = *setup.HoldSeconds
		}
		if from == "" {
			return nil
		}
		at, err := s.startAt(ctx, from, c.Filter)
		s.place(c, at)
		return err
	})
}

// Commit says that a consumer has dealt with the changes up to a cursor.
type Commit struct {
	Cursor string `json:"cursor"`
}

// commitConsumer never moves a consumer back, so a commit that arrives late does no harm.
func (s *Server) commitConsumer(ctx context.Context, r *request) (any, error) {
	var commit Commit
	name := r.pathName("name")
	if err := cmp.Or(checkName("consumer's name", name), r.decode(&commit)); err != nil {
		return nil, err
	}
	r.writing = true
	return s.updateConsumer(ctx, name, func(c *Consumer) error {
		if c.Name == "" || !c.usableBy(r.grant) {
			return noConsumer(name)
		}
		if c.Reads == nil { // a change of scopes is left to the next read, which checks it
			c.noteReader(r.grant)
		}
		at, err := s.decodeCursor(commit.Cursor, c.Filter)
		if err != nil {
			return err
		}
		if old, err := s.decodeCursor(c.Cursor, c.Filter); err == nil {
			for i, shard := range s.shardsOf(c.Filter) {
				if old.positions[i] > at.positions[i] {
					at.positions[i] = old.positions[i]
					at.note(shard, old.fingerprints[shard])
				}
			}
		}
		s.place(c, at)
		return nil
	})
}

func (s *Server) place(c *Consumer, at cursor) {
	at.reads = nil // it keeps its own
	c.Cursor, c.Committed = s.encodeCursor(at, c.Filter), s.cluster.Now().UTC()
}

func (s *Server) updateConsumer(ctx context.Context, name string, edit func(*Consumer) error) (updated Consumer, err error) {
	err = cluster.UpdateJSON(ctx, s.cluster, consumerPrefix+name, func(c *Consumer) error {
		err := edit(c)
		updated = *c
		return err
	})
	updated.Reads = nil
	return updated, err
}

func (s *Server) deleteConsumer(ctx context.Context, r *request) (any, error) {
	if !readsAll(r.grant) {
		return nil, errNotOffice
	}
	if err := checkName("consumer's name", r.pathName("name")); err != nil {
		return nil, err
	}
	r.writing = true
	return struct{}{}, s.cluster.Set(ctx, consumerPrefix+r.pathName("name"), nil)
}

// Holds returns the test of whether a consumer still needs a shard's history at a position, which is overdue for trimming by so long.
func (s *Server) Holds(ctx context.Context, local *route.Local) (held func(position record.Position, overdue time.Duration) bool, err error) {
	consumers, err := s.consumers(ctx)
	if err != nil {
		return nil, err
	}
	type hold struct {
		after record.Position
		limit time.Duration
	}
	var holds []hold
	for _, c := range consumers {
		at, err := s.decodeCursor(c.Cursor, c.Filter)
		i := slices.Index(s.shardsOf(c.Filter), replica.ShardID(local.ID()))
		if err != nil || i < 0 {
			continue
		}
		// Whether it has expired depends on its reader's scopes, which its next token may change. Its limit bounds the cost if it has.
		holds = append(holds, hold{at.positions[i], time.Duration(c.HoldSeconds) * time.Second})
	}
	return func(position record.Position, overdue time.Duration) bool {
		return slices.ContainsFunc(holds, func(h hold) bool { return position > h.after && overdue < h.limit })
	}, nil
}
