package cluster

import (
	"context"
	"crypto/rand"

	"github.com/grouplog/grouplog/internal/base/loops"
)

const escrowKey = OwnPrefix + "escrow"

// EscrowSecret returns the secret of wire.RedeemUpload, which every restore inherits. It is nil until a cluster of 0.5.0 or earlier has made one.
func (c *Cluster) EscrowSecret() []byte {
	secret, _ := c.Get(escrowKey)
	return secret
}

func orNewSecret(secret []byte) []byte {
	if secret == nil {
		return []byte(rand.Text() + rand.Text())
	}
	return secret
}

// makeEscrowSecret does not wait for a device to need it, since the backup from before that must have it.
func (c *Cluster) makeEscrowSecret(ctx context.Context) {
	for loops.Sleep(ctx, pullEvery) && c.EscrowSecret() == nil {
		if c.SettingsCurrent() {
			_ = c.Update(ctx, escrowKey, func(old []byte) ([]byte, error) { return orNewSecret(old), nil }) // the next round tries again
		}
	}
}
