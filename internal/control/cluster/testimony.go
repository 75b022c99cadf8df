package cluster

import (
	"context"
	"encoding/json"
	"fmt"
)

const testimonyPrefix = "postgres/testimony/"

// Testimony says how far a connector's database has come. The meta shard keeps it for when the connector's own witnesses are unavailable.
type Testimony struct {
	Batches int64 `json:"batches"`
	Term    int64 `json:"term"`
	// Expired is the turn of the latest applied request that has left the cluster. Only the meta shard has it.
	Expired int64 `json:"expired,omitzero"`
}

// Raise takes in another's numbers where they are higher.
func (t *Testimony) Raise(other Testimony) {
	t.Batches, t.Term, t.Expired = max(t.Batches, other.Batches), max(t.Term, other.Term), max(t.Expired, other.Expired)
}

// Testify raises a writer's testimony, and returns it. The zero Testimony only reads it, from this node's settings.
func (c *Cluster) Testify(ctx context.Context, writer int64, news Testimony) (now Testimony, err error) {
	key := fmt.Sprint(testimonyPrefix, writer)
	if news != (Testimony{}) {
		err = UpdateJSON(ctx, c, key, func(stored *Testimony) error {
			stored.Raise(news)
			now = *stored
			return nil
		})
	} else if stored, found := c.Get(key); found {
		err = json.Unmarshal(stored, &now)
	}
	return now, err
}
