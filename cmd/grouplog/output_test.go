package main

import (
	"errors"
	"syscall"
	"testing"

	"github.com/spf13/cobra"
)

type fullDisk struct{}

func (fullDisk) Write([]byte) (int, error) { return 0, syscall.ENOSPC }

func TestACommandWhoseOutputIsLostFails(t *testing.T) {
	root := &cobra.Command{Run: func(cmd *cobra.Command, _ []string) { say(cmd, "a token") }}
	root.SetArgs([]string{})
	if err := execute(t.Context(), root, fullDisk{}); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("it ended with %v", err)
	}
}
