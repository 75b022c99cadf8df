package main

import (
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/lab/bubble"
)

func TestAWaitIsCountedFromTheStartOfTheSync(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var printed strings.Builder
		cmd := new(cobra.Command)
		cmd.SetErr(&printed)
		report := reportWaits(cmd)
		time.Sleep(time.Minute) // the store is slow to open
		report(client.Progress{Activity: client.Connecting})
		time.Sleep(time.Second)
		report(client.Progress{Activity: client.Downloading})
		time.Sleep(time.Second)
		report(client.Progress{Activity: client.Downloading, Downloaded: 10, DownloadTotal: 20})
		if want := "downloading: sent 0 B of 0 B, received 10 B of about 20 B\n"; printed.String() != want {
			t.Errorf("it printed %q, want %q", printed.String(), want)
		}
	})
}
