package chain

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/grouplog/grouplog/internal/control/cluster"
)

// Access is whom the cluster accepts.
type Access struct {
	cluster.AccessState
	// Authority is a pki.Authority as JSON. The operator's command seals it by itself, since no node may read it.
	Authority []byte `json:"authority"`
	// Key is the one that has opened both.
	Key *Key `json:"-"`
}

// SaveAccess replaces the chain's Access, unless it has a later one.
func (c *Chain) SaveAccess(ctx context.Context, to Recipient, access Access) error {
	secret, err := json.Marshal(access)
	if err != nil {
		return err
	}
	sealed, err := to.Seal(secret)
	if err != nil {
		return err
	}
	if err := c.put(ctx, c.path(accessFolder, fmt.Sprintf("%012d", access.Index)), sealed); err != nil {
		return err
	}
	// If the latest were ever lost, an earlier one must not pass for it.
	names, err := c.names(ctx, c.path(accessFolder))
	for i := 0; i < len(names)-1 && err == nil; i++ {
		err = c.objects.Remove(ctx, c.path(accessFolder, names[i]))
	}
	return err
}

func (c *Chain) sealedAccess(ctx context.Context) (name string, sealed []byte, err error) {
	for range readTries { // a running cluster may replace it meanwhile
		var names []string
		names, err = c.names(ctx, c.path(accessFolder))
		if err != nil {
			break
		}
		name = c.path(accessFolder, "*")
		err = &Fault{name, true}
		if len(names) > 0 {
			name = c.path(accessFolder, names[len(names)-1])
			sealed, err = c.get(ctx, name)
		}
		if !isMissing(err) {
			break
		}
	}
	if err == nil && !isIntact(sealed) {
		err = &Fault{Name: name}
	}
	return name, sealed, err
}

// Access returns the latest, with its Authority opened. It is nil for a chain whose start was cut short.
func (c *Chain) Access(ctx context.Context, keys Keys) (*Access, error) {
	name, sealed, err := c.sealedAccess(ctx)
	if isMissing(err) {
		if points, failure := c.points(ctx); len(points) == 0 {
			return nil, failure
		}
	}
	if err != nil {
		return nil, err
	}
	secret, _, err := keys.open(name, sealed)
	if err != nil {
		return nil, err
	}
	access := new(Access)
	if err := json.Unmarshal(secret, access); err != nil {
		return nil, err
	}
	access.Authority, access.Key, err = keys.open(name, access.Authority)
	return access, err
}

// storedSettings is a blob of the settings that are not in an Access. Some hold a bucket's keys.
type storedSettings struct {
	Sealed []byte `json:"sealed"`
	// Least is what it takes to get the records back if the key is lost.
	Least map[string][]byte `json:"least"`
}

// PutSettings stores them for the point with this number.
func (c *Chain) PutSettings(ctx context.Context, number uint64, to Recipient, all, least map[string][]byte) (Blob, error) {
	secret, _ := json.Marshal(all) // bytes always encode
	sealed, err := to.Seal(secret)
	if err != nil {
		return Blob{}, err
	}
	data, _ := json.Marshal(storedSettings{sealed, least}) // likewise
	return c.putBlob(ctx, number, kindSettings, data)
}

// Settings reads them. With ErrNoKey, it returns the least.
func (c *Chain) Settings(ctx context.Context, b Blob, keys Keys) (all map[string][]byte, _ error) {
	data, err := c.getBlob(ctx, b)
	if err != nil {
		return nil, err
	}
	var stored storedSettings
	if err := json.Unmarshal(data, &stored); err != nil {
		return nil, err
	}
	secret, _, err := keys.open(c.partName(b.Name, 0), stored.Sealed)
	if err != nil {
		return stored.Least, err
	}
	err = json.Unmarshal(secret, &all)
	return all, err
}
