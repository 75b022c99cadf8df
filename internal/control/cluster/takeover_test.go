package cluster

import (
	"testing"

	"github.com/grouplog/grouplog/internal/control/pki"
)

func TestIgnoringARehearsalIgnoresThoseBeforeIt(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	old, err := pki.NewAuthority(t.TempDir(), 1, 1, nil)
	must(err)
	node, err := old.Enrol(pki.Member{Address: "a.example:1", PeerAddress: "a.example:2"})
	must(err)
	must(old.Save())
	keyring, err := pki.OpenKeyring(old.IdentityPath(node.Name))
	must(err)
	const ignored = 1000
	for epoch, want := range map[uint64]bool{ignored - 1: false, ignored: false, ignored + 1: true} {
		c := &Cluster{config: Config{Keyring: keyring, IgnoredEpoch: ignored}, ended: make(chan Ended, 1)}
		if got := c.HearOfEpoch(epoch, old.Successor("", epoch, "").ReplaceProof()); got != want || (len(c.ended) == 1) != want {
			t.Errorf("with %d ignored, yielding to %d is %v", ignored, epoch, got)
		}
	}
}
