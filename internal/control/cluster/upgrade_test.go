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
	if original, clone := handshake("grouplog-peer-4/"), handshake("grouplog-peer-3/"); original != nil || clone == nil {
		t.Fatalf("the original got %v, and the clone %v", original, clone)
	}
	if c.lacksFormat(3, Format) {
		t.Error("the original would be dropped at the next change of the view")
	}
}
