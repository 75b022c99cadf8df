package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/grouplog/grouplog/bench/internal/natslog"
	"github.com/grouplog/grouplog/bench/internal/peer"
	"github.com/grouplog/grouplog/internal/lab/sim/report"
)

// TestMain lets the test binary stand in for the program when it starts a server.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && (os.Args[1] == peer.ServeCommand || os.Args[1] == natslog.ServeCommand) {
		main()
		return
	}
	os.Exit(m.Run())
}

func TestPeersAnswerCorrectly(t *testing.T) {
	for _, system := range []string{peer.NATS, peer.Postgres, peer.PerDevice} {
		t.Run(system, func(t *testing.T) {
			bin, path := os.Getenv("POSTGRES_BIN"), filepath.Join(t.TempDir(), "report.json")
			if system != peer.NATS && bin == "" {
				t.Skip("POSTGRES_BIN is not set")
			}
			cmd := compareCommand()
			cmd.SetArgs([]string{"--systems", system, "--scale=0.0004", "--window=1s", "--servers=3", "--streams=2", "--postgres-bin", bin, "--report", path})
			if err := cmd.ExecuteContext(t.Context()); err != nil {
				t.Fatal(err)
			}
			text, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			var reports map[string]report.Report
			if err := json.Unmarshal(text, &reports); err != nil {
				t.Fatal(err)
			}
			if r := reports[system]; r.Reconnects != 48 || r.Servers.ServedBytes == 0 || r.Servers.CPUMsPerReconnect == 0 || r.Servers.DayCPUMsPerWrite == nil || r.All.ReceiptWaitP99S == 0 {
				t.Errorf("%d reconnects, and %+v", r.Reconnects, r.Servers)
			}
		})
	}
}
