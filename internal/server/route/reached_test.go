package route_test

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

// rawReply reads the frames of a sync that no library has made.
type rawReply struct {
	t  testing.TB
	in *bufio.Reader
}

func (s site) post(node int, token string, request *pb.SyncRequest) rawReply {
	body, err := wire.AppendFrame(nil, wire.SyncRequest, request)
	must(s.t, err)
	r, err := http.NewRequestWithContext(s.Ctx, http.MethodPost, "https://"+s.Addrs()[node]+wire.SyncPath, bytes.NewReader(body))
	must(s.t, err)
	r.Header.Set("Content-Type", wire.ContentType)
	r.Header.Set("Authorization", "Bearer "+token)
	response, err := (&http.Transport{TLSClientConfig: s.TLS(), DisableKeepAlives: true}).RoundTrip(r)
	must(s.t, err)
	if response.StatusCode != http.StatusOK {
		s.t.Fatal(wire.ReadRefusal(response))
	}
	s.t.Cleanup(func() { _ = response.Body.Close() })
	return rawReply{s.t, bufio.NewReader(response.Body)}
}

// next decodes the next frame of a kind.
func (r rawReply) next(want wire.Kind, m proto.Message) {
	r.t.Helper()
	for {
		kind, payload, err := wire.ReadFrame(r.in)
		must(r.t, err)
		if kind == want {
			must(r.t, proto.Unmarshal(payload, m))
			return
		}
		if part := new(pb.Part); kind == wire.Part {
			must(r.t, proto.Unmarshal(payload, part))
			_, err := io.CopyN(io.Discard, r.in, int64(part.Snapshot.GetSize()+part.LogSize))
			must(r.t, err)
		}
	}
}

// An upload to another table leaves this one's ETag as it is, so a cached reply would tell of the writer as it was.
func TestARelayAndALiveReplyTellHowFarAWriterHasGot(t *testing.T) {
	t.Parallel()
	s := newSite(t, localcluster.Options{Relays: 1})
	const writer = 1 << 40
	ana, ben := s.Token("ana"), s.Token("ben")
	upload := func(sequence uint64, typ string) {
		u, _, err := wire.SealUpload(orders.Region, 0, []*pb.Edit{devicetest.Noise(typ, "a", "", 10)})
		must(t, err)
		u.Writer, u.Sequence = writer, sequence
		s.Upload(ana, u)
	}
	expect := func(reply rawReply, sequence uint64) {
		t.Helper()
		var start pb.TableStart
		reply.next(wire.TableStart, &start)
		if len(start.Reached) != 1 || start.Reached[0].Sequence != sequence {
			t.Fatalf("after upload %d got %v", sequence, start.Reached)
		}
	}
	tables := []*pb.TableRequest{{Region: orders.Region, Type: orders.Type, Writers: []uint64{writer}}}
	s.fillCache(orders)
	for sequence := uint64(1); sequence <= 5; sequence++ {
		upload(sequence, "note")
		expect(s.post(relay, ben, &pb.SyncRequest{Tables: tables}), sequence)
	}
	replies := []rawReply{s.post(0, ben, &pb.SyncRequest{Tables: tables, Live: true}), s.post(relay, ben, &pb.SyncRequest{Tables: tables, Live: true})}
	for sequence := uint64(5); sequence <= 7; sequence++ {
		for _, reply := range replies {
			expect(reply, sequence)
		}
		upload(sequence+1, orders.Type)
	}
}
