package gateway_test

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/longtest"
	"github.com/grouplog/grouplog/proto/pb"
)

// cappedNode starts a node, and fails the test if its resident memory ever passes --memory.
func cappedNode(t *testing.T) *node {
	longtest.Only(t)
	const mebibytes = 512
	c := localcluster.ForTest(t, localcluster.Options{Nodes: 1, Shards: 1, Memory: fmt.Sprint(mebibytes, "MiB")})
	t.Cleanup(func() {
		_, line, _ := strings.Cut(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/status", c.PID(0))))), "VmHWM:")
		var peak int
		must(fmt.Sscan(line, &peak))
		t.Logf("the peak was %d MiB", peak>>10)
		if peak > mebibytes<<10 {
			t.Fail()
		}
	})
	return &node{t, c, &http.Client{Transport: &http.Transport{TLSClientConfig: c.TLS(), DisableKeepAlives: true}}}
}

func noise(seed, size int) []byte {
	data := make([]byte, size)
	must(rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(data))
	return data
}

func (n *node) save(uploads ...*pb.Upload) {
	n.Helper()
	if got := summary(n.post("office", frames(&pb.SyncRequest{}, uploads...))); got != strings.Repeat("receipt, ", len(uploads))+"end" {
		n.Fatalf("saving got %.200q", got)
	}
}

// dialNarrow connects with the buffers of a real network. Those of loopback would take megabytes off the node.
func (n *node) dialNarrow() (*tls.Conn, error) {
	dialer := &net.Dialer{Control: func(_, _ string, raw syscall.RawConn) (err error) {
		failure := raw.Control(func(fd uintptr) {
			err = errors.Join(syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 1400),
				syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 16<<10))
		})
		return errors.Join(failure, err)
	}}
	conn, err := tls.DialWithDialer(dialer, "tcp", n.cluster.Addrs()[0], n.cluster.TLS())
	if err == nil {
		n.Cleanup(func() { _ = conn.NetConn().Close() })
	}
	return conn, err
}

// crowd sends one sync from many devices, and returns once each has had the start of an answer. They go on reading at 50 kB/s.
func (n *node) crowd(devices int, request *pb.SyncRequest, header string) {
	body := frames(request)
	var dialers errgroup.Group
	dialers.SetLimit(64)
	for device := range devices {
		dialers.Go(func() error {
			conn, err := n.dialNarrow()
			if err != nil {
				return nil // it was shed
			}
			_, _ = fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: node\r\nAuthorization: %s\r\nContent-Type: %s\r\n%sContent-Length: %d\r\n\r\n%s",
				wire.SyncPath, n.token(fmt.Sprint(device)), wire.ContentType, header, len(body), body)
			_, err = conn.Read(make([]byte, 1))
			go func() {
				for ; err == nil; time.Sleep(200 * time.Millisecond) {
					_, err = io.CopyN(io.Discard, conn.NetConn(), 10_000)
				}
			}()
			return nil
		})
	}
	_ = dialers.Wait() // none fails
}

// servesOthers watches for a while that an ordinary reconnect is not shed for want of memory.
func (n *node) servesOthers() {
	n.Helper()
	request, served := frames(&pb.SyncRequest{Tables: []*pb.TableRequest{{Region: "east", Type: "pole"}}}), 0
	for range 10 {
		time.Sleep(300 * time.Millisecond)
		if summary(n.post("other", request)) == "version 0, end" {
			served++
		}
	}
	if served < 5 {
		n.Errorf("only %d of 10 ordinary reconnects were served", served)
	}
}

var codecs = map[string]struct {
	codecs []pb.Codec
	header string
}{"the model": {codecs: []pb.Codec{pb.Codec_MODEL}}, "zstd": {header: "Accept-Encoding: zstd\r\n"}}

func TestDownloadsOfALargeRecordStayWithinMemory(t *testing.T) {
	for name, c := range codecs {
		t.Run(name, func(t *testing.T) {
			n := cappedNode(t)
			n.save(put("large", noise(0, 3_800_000)))
			request := &pb.SyncRequest{Tables: poles, Codecs: c.codecs}
			summary(n.post("first", frames(request)))
			n.crowd(450, request, c.header)
			n.servesOthers()
		})
	}
}

func TestOneWriteToALiveCrowdStaysWithinMemoryAndKeepsNobodyOut(t *testing.T) {
	for name, c := range codecs {
		for _, size := range []int{200_000, 1_200_000, 3_800_000} {
			t.Run(fmt.Sprint(name, " ", size), func(t *testing.T) {
				n := cappedNode(t)
				n.save(put("small", nil))
				request := &pb.SyncRequest{Tables: poles, Codecs: c.codecs, Live: true}
				n.crowd(1000, request, c.header)
				for i := range max(size/1_200_000, 1) {
					n.save(put(fmt.Sprint(i), noise(i, size)))
				}
				n.servesOthers()
			})
		}
	}
}

func TestRepeatsOfALargeConflictStayWithinMemory(t *testing.T) {
	n := cappedNode(t)
	n.save(put("large", noise(0, 3_800_000)))
	patch, _, _ := wire.SealUpload("north", 0, []*pb.Edit{
		{Op: pb.Edit_PATCH, Type: "pole", Id: "large", Fields: []*pb.Field{{Name: "photo", Value: []byte("1"), Seen: new(uint64(0))}}},
	})
	patch.Writer, patch.Sequence = 7, 1
	n.save(patch)
	repeats := slices.Repeat([]*pb.Upload{patch}, 200)
	n.save(repeats...)

	// Behind a proxy, receipts wait for the end of their request.
	body := frames(&pb.SyncRequest{}, repeats...)
	var conns []*tls.Conn
	for range 40 {
		conn := must(n.dialNarrow())
		must(fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: node\r\nX-Forwarded-For: 127.0.0.1\r\nAuthorization: %s\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n%s",
			wire.SyncPath, n.token("office"), wire.ContentType, len(body), body[:len(body)-1]))
		conns = append(conns, conn)
	}
	n.servesOthers()
	for _, conn := range conns {
		_, _ = conn.Write(body[len(body)-1:]) // some have been cut off
		_, _ = conn.Read(make([]byte, 1))
	}
}

func TestLiveRepliesAreChargedForTheirRequests(t *testing.T) {
	for name, table := range map[string]*pb.TableRequest{
		"a long bound": {Region: "north", Type: "pole", Needs: []*pb.Range{{High: bytes.Repeat([]byte("b"), 16<<20)}}},
		"many needs":   {Region: "north", Type: "pole", Needs: slices.Repeat([]*pb.Range{{High: bytes.Repeat([]byte("b"), 1000)}}, wire.MaxNeeds)},
	} {
		t.Run(name, func(t *testing.T) {
			n := cappedNode(t)
			body := frames(&pb.SyncRequest{Tables: []*pb.TableRequest{table}, Live: true})
			for range 40 {
				for in := bufio.NewReader(n.post("greedy", body).Body); ; {
					if kind, _, err := wire.ReadFrame(in); err != nil || kind == wire.End {
						break
					}
				}
			}
			n.servesOthers()
		})
	}
}

func TestConnectionsWithoutATokenStayWithinMemory(t *testing.T) {
	var lines strings.Builder
	for line := range 7500 {
		fmt.Fprintf(&lines, "%x:\r\n", line)
	}
	for name, end := range map[string]string{"unfinished headers": "", "a body that never comes": "Content-Length: 100\r\n\r\n"} {
		t.Run(name, func(t *testing.T) {
			n := cappedNode(t)
			for range 800 {
				_, _ = io.WriteString(must(n.dialNarrow()), "GET /healthz HTTP/1.1\r\nHost: node\r\n"+lines.String()+end) // it may have been closed
			}
			n.servesOthers()
		})
	}
}

func TestEveryReplyOfALiveCrowdGetsALargeWriteInTurn(t *testing.T) {
	n := cappedNode(t)
	n.save(put("small", nil))
	n.client.Timeout = 3 * time.Minute
	var readers errgroup.Group
	for device := range 200 {
		in := bufio.NewReader(n.post(fmt.Sprint(device), frames(&pb.SyncRequest{Tables: poles, Live: true})).Body)
		readers.Go(func() error {
			for {
				kind, payload, err := wire.ReadFrame(in)
				var part pb.Part
				if err == nil && kind == wire.Part {
					_ = must(0, proto.Unmarshal(payload, &part))
					_, err = io.CopyN(io.Discard, in, int64(part.Snapshot.GetSize()+part.LogSize))
				}
				if err != nil || part.Snapshot.GetSize()+part.LogSize >= 2<<20 { // its group may have been split by then
					return err
				}
			}
		})
	}
	n.save(put("large", noise(0, 2<<20)))
	if err := readers.Wait(); err != nil {
		t.Error(err)
	}
}

func TestARevocationEndsAJSONReplyThatWaitsForItsLink(t *testing.T) {
	n := cappedNode(t)
	n.save(put("large", noise(0, 3_800_000)))
	conn := must(n.dialNarrow())
	must(fmt.Fprintf(conn, "GET /v1/tables/north/pole/records/large HTTP/1.1\r\nHost: node\r\nAuthorization: %s\r\n\r\n", n.token("stolen")))
	response := must(http.ReadResponse(bufio.NewReader(conn), nil))
	defer response.Body.Close() //nolint:errcheck // it has only been read
	if err := n.cluster.Admin().Call(t.Context(), http.MethodPost, "/admin/v1/devices/revoke", []string{"stolen"}, nil); err != nil {
		t.Fatal(err)
	}
	var err error
	for ; err == nil; time.Sleep(10 * time.Millisecond) {
		_, err = io.CopyN(io.Discard, response.Body, 10_000)
	}
	if response.StatusCode != http.StatusOK || err == io.EOF {
		t.Errorf("the reply, %s, was read to its end", response.Status)
	}
}
