package main

import (
	"net"
	"path/filepath"
	"testing"

	"github.com/spf13/cobra"

	"github.com/grouplog/grouplog/internal/tablet/exchange"
	"github.com/grouplog/grouplog/internal/tablet/profile"
)

func TestACommandWaitsForItsTokenFromAStalledNodeButNotFromAClosedPort(t *testing.T) {
	t.Parallel()
	stalled, err := net.Listen("tcp", "127.0.0.1:0") // nothing accepts, so no handshake ends
	if err != nil {
		t.Fatal(err)
	}
	cmd := new(cobra.Command)
	c := &credentials{conn: connectionFlags(cmd), device: officeDevice, profile: profile.Profile{Addresses: []string{stalled.Addr().String()}, Operator: "secret"}}
	if err := cmd.Flag("profile").Value.Set(filepath.Join(t.TempDir(), "none.json")); err != nil {
		t.Fatal(err)
	}
	if _, err := c.token(t.Context(), false); !exchange.Retryable(err) {
		t.Errorf("a stalled node: %v", err)
	}
	if err := stalled.Close(); err != nil {
		t.Fatal(err)
	}
	if _, err := c.token(t.Context(), false); err == nil || exchange.Retryable(err) {
		t.Errorf("a closed port: %v", err)
	}
}
