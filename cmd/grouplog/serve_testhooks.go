//go:build testhooks

package main

import (
	"cmp"
	"context"
	"encoding/json"
	"os"
	"strings"

	"github.com/grouplog/grouplog/internal/lab/check/hooks"
	"github.com/grouplog/grouplog/internal/server/node"
)

// installTestHooks gives a node a disk that can fail, and the settings that a test has put in its environment.
func installTestHooks(ctx context.Context, config *node.Config) error {
	// The hooks outlive SIGTERM, or a node that is stopping would never learn that a fault has ended.
	config.FS = hooks.Install(context.WithoutCancel(ctx), config.Dir)
	settings := json.NewDecoder(strings.NewReader(cmp.Or(os.Getenv(hooks.SettingsVariable), "{}")))
	settings.DisallowUnknownFields()
	var load hooks.Load
	err := settings.Decode(&struct {
		*node.Config
		*hooks.Load
	}{config, &load})
	config.Busy = load.Meter()
	return err
}
