package main

import "testing"

func TestANodeLooksForAVMClockWithoutBeingAsked(t *testing.T) {
	if device, err := serveCommand().Flags().GetString("vmclock"); device != "/dev/vmclock0" {
		t.Errorf("the default is %q: %v", device, err)
	}
}
