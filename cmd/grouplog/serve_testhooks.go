//go:build testhooks

package main

import (
	"cmp"
	"context"
	"os"

	"github.com/grouplog/grouplog/internal/lab/check/hooks"
	"github.com/grouplog/grouplog/internal/server/node"
)

// installTestHooks gives a node a disk that can fail, and the settings that a test has put in its environment.
func installTestHooks(ctx context.Context, config *node.Config) error {
	// The hooks outlive SIGTERM, or a node that is stopping would never learn that a fault has ended.
	config.FS = hooks.Install(context.WithoutCancel(ctx), config.Dir)
	return hooks.Configure(config, cmp.Or(os.Getenv(hooks.SettingsVariable), "{}"))
}
