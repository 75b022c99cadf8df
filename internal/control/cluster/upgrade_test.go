package cluster

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"testing"

	"github.com/grouplog/grouplog/internal/control/placement"
)

func TestARefusedCloneDoesNotCountAgainstItsOriginal(t *testing.T) {
	c := new(Cluster)
	c.view.Store(&placement.View{Format: Format})
	handshake := func(protocol string) error {
		return c.VerifyPeer(3, tls.ConnectionState{NegotiatedProtocol: protocol, PeerCertificates: []*x509.Certificate{{Subject: pkix.Name{CommonName: "node 3"}}}})
	}
	if original, clone := handshake("grouplog-peer-7/"), handshake("grouplog-peer-6/"); original != nil || clone == nil {
		t.Fatalf("the original got %v, and the clone %v", original, clone)
	}
	if c.lacksFormat(3, Format) {
		t.Error("the original would be dropped at the next change of the view")
	}
}

// Nodes write ends and tombstones from their start, and imports must wait for the old ones before the format has been raised too.
func TestOnlyAClusterFromBefore040HasOldDeletes(t *testing.T) {
	for format, want := range map[int]bool{0: true, 3: true, FormatOf040: false, OldestFormat: false, Format: false} {
		c := new(Cluster)
		c.view.Store(&placement.View{Format: format, Nodes: make([]placement.Node, 1)})
		if c.HasOldDeletes() != want {
			t.Errorf("with format %d, it says %v", format, !want)
		}
	}
}
