package cluster

import (
	"context"

	"github.com/grouplog/grouplog/internal/format/wire"
)

// The nodes only pass the least version of the app on. They refuse no older one, whose work must still come in: the library tells it afterwards.

// MinVersionPath is the operator's route, which reads and replaces it.
const MinVersionPath = "/admin/v1/tablets/min-version"

const minVersionKey = OwnPrefix + "min-app-version"

// MinAppVersion is empty if any will do.
func (c *Cluster) MinAppVersion() string {
	version, _ := c.Get(minVersionKey)
	return string(version)
}

func (c *Cluster) readMinAppVersion(ctx context.Context, _ struct{}) (string, error) {
	err := c.Refresh(ctx)
	return c.MinAppVersion(), err
}

func (c *Cluster) setMinAppVersion(ctx context.Context, version string) error {
	if err := wire.CheckMinAppVersion(version); err != nil {
		return err
	}
	return c.Set(ctx, minVersionKey, []byte(version))
}
