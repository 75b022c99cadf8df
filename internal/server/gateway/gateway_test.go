package gateway_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/longtest"
	"github.com/grouplog/grouplog/proto/pb"
)

type node struct {
	*testing.T
	cluster *localcluster.Cluster
	client  *http.Client
}

func startNode(t *testing.T) *node { return startNodeWith(t, localcluster.Options{Nodes: 1}) }

func startNodeWith(t *testing.T, options localcluster.Options) *node {
	c := localcluster.ForTest(t, options)
	transport := &http.Transport{TLSClientConfig: c.TLS()}
	t.Cleanup(transport.CloseIdleConnections)
	return &node{t, c, &http.Client{Transport: transport}}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func frames(request *pb.SyncRequest, uploads ...*pb.Upload) []byte {
	body := must(wire.AppendFrame(nil, wire.SyncRequest, request))
	for _, upload := range uploads {
		body = must(wire.AppendFrame(body, wire.Upload, upload))
	}
	return body
}

func (n *node) post(device string, body []byte) *http.Response {
	return n.stream(device, bytes.NewReader(body), len(body))
}

func (n *node) stream(device string, body io.Reader, size int) *http.Response {
	request := must(http.NewRequestWithContext(n.Context(), http.MethodPost, "https://"+n.cluster.Addrs()[0]+wire.SyncPath, body))
	request.ContentLength = int64(size)
	request.Header.Set("Content-Type", wire.ContentType)
	if device != "" {
		scopes := []string{auth.RegionScope("north"), auth.RegionScope("east"), auth.RegionScope("_fleet")}
		if device == "office" {
			scopes = []string{auth.Everything}
		}
		request.Header.Set("Authorization", "Bearer "+must(n.cluster.IssueToken(auth.Claims{Device: device, Read: scopes, Write: scopes})))
	}
	response := must(n.client.Do(request))
	n.Cleanup(func() { _ = response.Body.Close() })
	return response
}

// summary returns a reply's refusals, receipts and group versions.
func summary(response *http.Response) string {
	if response.StatusCode != http.StatusOK {
		return fmt.Sprint(response.StatusCode, " ", wire.ReadRefusal(response).Code)
	}
	var said []string
	for in := bufio.NewReader(response.Body); ; {
		kind, payload, err := wire.ReadFrame(in)
		if err != nil {
			return strings.Join(said, ", ")
		}
		decode := func(m proto.Message) { _ = must(0, proto.Unmarshal(payload, m)) }
		var refusal pb.Error
		var receipt pb.Receipt
		var part pb.Part
		var end pb.TableEnd
		switch kind {
		case wire.Error:
			decode(&refusal)
			said = append(said, "error "+refusal.Code)
		case wire.Receipt:
			decode(&receipt)
			said = append(said, strings.TrimSpace("receipt "+receipt.Error.GetCode()))
		case wire.Part:
			decode(&part)
			must(io.CopyN(io.Discard, in, int64(part.Snapshot.GetSize()+part.LogSize)))
			said = append(said, fmt.Sprint("version ", part.Version))
		case wire.TableEnd:
			decode(&end)
			if end.Error != nil {
				said = append(said, "table "+end.Error.Code)
			}
		case wire.End:
			said = append(said, "end")
		}
	}
}

func put(id string, value []byte) *pb.Upload {
	upload, _, _ := wire.SealUpload("north", 0, []*pb.Edit{{Type: "pole", Id: id, Fields: []*pb.Field{{Name: "photo", Value: value, Kind: pb.Field_BYTES}}}})
	return upload
}

var poles = []*pb.TableRequest{{Region: "north", Type: "pole"}}

func TestBadRequestsGetACodeAndChangeNothing(t *testing.T) {
	n := startNode(t)
	bomb := &pb.Upload{Region: "north", Compressed: true, Content: must(zstd.NewWriter(nil)).EncodeAll(make([]byte, 100<<20), nil)}
	whole := frames(&pb.SyncRequest{}, put("a", nil))
	for _, c := range []struct {
		what, device string
		body         []byte
		want         string
	}{
		{"no token", "", whole, "401 unauthorized"},
		{"an empty body", "t", nil, "400 malformed"},
		{"JSON", "t", []byte(`{"tables": []}`), "400 malformed"},
		{"a huge frame", "t", []byte{1, 0xff, 0xff, 0xff, 0x7f}, "413 too_large"},
		{"too many needs", "t", frames(&pb.SyncRequest{Tables: []*pb.TableRequest{{Needs: slices.Repeat([]*pb.Range{{}}, wire.MaxNeeds+1)}}}), "413 too_large"},
		{"too many writers", "t", frames(&pb.SyncRequest{Tables: []*pb.TableRequest{{Region: "north", Type: "pole", Writers: make([]uint64, wire.MaxWriters+1)}}}), "413 too_large"},
		{"a nameless table", "t", frames(&pb.SyncRequest{Tables: []*pb.TableRequest{{Region: "north"}}}), "400 malformed"},
		{"another epoch", "t", frames(&pb.SyncRequest{Epoch: 7}, put("a", nil)), "409 epoch_changed"},
		{"half an upload", "t", whole[:len(whole)-3], "error malformed"},
		{"a bomb", "t", frames(&pb.SyncRequest{}, bomb), "receipt too_large, end"},
		{"noise as content", "t", frames(&pb.SyncRequest{}, &pb.Upload{Region: "north", Content: []byte{0xff}}), "receipt malformed, end"},
		{"another region", "t", frames(&pb.SyncRequest{Tables: []*pb.TableRequest{{Region: "south", Type: "pole"}}}), "table forbidden, end"},
		{"a future version", "t", frames(&pb.SyncRequest{Tables: []*pb.TableRequest{{Region: "north", Type: "pole", Cursors: []*pb.Cursor{{Group: 1, Version: 9}}}}}), "table cursor_ahead, end"},
		{"noise that is not named", "t", frames(&pb.SyncRequest{UploadsTo: []string{"south"}}, &pb.Upload{Region: "north", Content: []byte{0xff}}), "receipt malformed, end"},
		{"a named upload that never comes", "t", frames(&pb.SyncRequest{Tables: poles, UploadsTo: []string{"north"}}), "version 0, end"},
		{"too many names", "t", frames(&pb.SyncRequest{UploadsTo: make([]string, 2*wire.MaxUploads)}), "413 too_large"},
		{"a look at the table", "t", frames(&pb.SyncRequest{Tables: poles}), "version 0, end"},
		{"a record of 3 MiB", "t", frames(&pb.SyncRequest{Tables: poles}, put("a", make([]byte, 3<<20))), "receipt, version 1, end"},
		{"an upload that is not named", "t", frames(&pb.SyncRequest{Tables: poles, UploadsTo: []string{"south"}}, put("b", nil)), "receipt, version 2, end"},
	} {
		if got := summary(n.post(c.device, c.body)); got != c.want {
			t.Errorf("%s: got %q, want %q", c.what, got, c.want)
		}
	}
}

func TestADeviceThatStopsReadingStarvesNoOther(t *testing.T) {
	longtest.Only(t)
	t.Run("by its requests", func(t *testing.T) {
		replies := stallDownloads(t, startNodeWith(t, localcluster.Options{Nodes: 1, Memory: "1GiB"}), pb.Codec_MODEL)
		if !slices.ContainsFunc(replies, func(r *http.Response) bool { return r.StatusCode == http.StatusServiceUnavailable }) {
			t.Error("one device was allowed 150 requests at once")
		}
	})
	// Here the device's share of the memory ends most of the downloads before it has too many requests.
	t.Run("by its memory", func(t *testing.T) {
		said := map[string]int{}
		for _, reply := range stallDownloads(t, startNode(t)) {
			said[summary(reply)]++
		}
		if said["table overloaded, end"]+said["503 overloaded"] <= stalledDownloads/2 {
			t.Errorf("most of one device's downloads should be told to retry, and got %v", said)
		}
	})
}

const stalledDownloads = 150

// stallDownloads has one device leave many large replies unread, and checks that another is served.
func stallDownloads(t *testing.T, n *node, codecs ...pb.Codec) []*http.Response {
	for i := range 8 {
		photo := make([]byte, 3<<20) // together, more than sockets buffer
		must(rand.NewChaCha8([32]byte{byte(i)}).Read(photo))
		summary(n.post("office", frames(&pb.SyncRequest{}, put(fmt.Sprint(i), photo))))
	}
	replies := make([]*http.Response, stalledDownloads)
	var stalled sync.WaitGroup
	for i := range replies {
		stalled.Go(func() {
			response := n.post("stalled", frames(&pb.SyncRequest{Tables: poles, Codecs: codecs}))
			replies[i] = response
			if response.StatusCode != http.StatusOK && response.Header.Get("Retry-After") == "" {
				t.Errorf("a refusal, %s, does not say when to return", response.Status)
			}
		})
	}
	stalled.Wait()
	if got := summary(n.post("other", frames(&pb.SyncRequest{Tables: poles}, put("new", nil)))); !strings.HasPrefix(got, "receipt, version") || !strings.HasSuffix(got, "end") {
		t.Errorf("another device got %q", got)
	}
	return replies
}
