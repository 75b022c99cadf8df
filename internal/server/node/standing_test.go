package node_test

import (
	"bufio"
	"bytes"
	"net/http"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/tablet/profile"
	"github.com/grouplog/grouplog/proto/pb"
)

// syncOnce sends a request, and returns the reply's first frame or its refusal's code.
func syncOnce(t *testing.T, p *profile.Profile, message *pb.SyncRequest) (*pb.Hello, string) {
	t.Helper()
	body, err := wire.AppendFrame(nil, wire.SyncRequest, message)
	must(t, err)
	request, err := http.NewRequestWithContext(within(t), http.MethodPost, "https://"+p.Addresses[0]+wire.SyncPath, bytes.NewReader(body))
	must(t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + p.Token}, "Content-Type": {wire.ContentType}}
	response, err := (&http.Transport{TLSClientConfig: p.TLS(), DisableKeepAlives: true}).RoundTrip(request)
	must(t, err)
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		return nil, wire.ReadRefusal(response).Code
	}
	_, payload, err := wire.ReadFrame(bufio.NewReader(response.Body))
	must(t, err)
	hello := new(pb.Hello)
	must(t, proto.Unmarshal(payload, hello))
	return hello, accepted
}

func TestAnotherClusterNeverAsksForATabletsEditsAgain(t *testing.T) {
	t.Parallel()
	own, other := localcluster.ForTest(t, localcluster.Options{Nodes: 1}), localcluster.ForTest(t, localcluster.Options{Nodes: 1, Epoch: 7})
	hello, _ := syncOnce(t, fullAccess(t, own, "ana"), &pb.SyncRequest{})
	if _, code := syncOnce(t, fullAccess(t, other, "ana"), &pb.SyncRequest{Cluster: hello.Cluster, Epoch: hello.Epoch}); code != wire.CodeOtherCluster {
		t.Errorf("a cluster with a later epoch answers %s", code)
	}
}

func TestADeviceOrderedToEraseMayOnlySurrender(t *testing.T) {
	t.Parallel()
	c := localcluster.ForTest(t, localcluster.Options{Nodes: 1})
	sh, lost := shell{t, c.Dir()}, fullAccess(t, c, "lost")
	expect := func(want string, request *pb.SyncRequest) {
		t.Helper()
		if _, code := syncOnce(t, lost, request); code != want {
			t.Errorf("%v: %s, want %s", request, code, want)
		}
	}
	sh.ok("device", "revoke", "lost")
	expect(wire.CodeRevoked, &pb.SyncRequest{Surrender: true})
	sh.ok("device", "erase", "lost")
	expect(wire.CodeEraseOrdered, &pb.SyncRequest{})
	expect(wire.CodeEraseOrdered, &pb.SyncRequest{Surrender: true, Tables: []*pb.TableRequest{{Region: "_fleet", Type: "notice"}}})
	expect(accepted, &pb.SyncRequest{Surrender: true})
	if status, body := fetch(t, lost, http.MethodGet, "https://"+c.Addrs()[0]+"/v1/tables/north/order/records", lost.Token); !strings.Contains(body, wire.CodeEraseOrdered) {
		t.Errorf("the JSON interface answers %d %s", status, body)
	}
	if listed := sh.ok("device", "erased"); listed != "lost" {
		t.Errorf("the devices ordered to erase: %q", listed)
	}
	sh.ok("device", "reinstate", "lost")
	expect(accepted, &pb.SyncRequest{})
	expect(wire.CodeNotOrdered, &pb.SyncRequest{Surrender: true})
}
