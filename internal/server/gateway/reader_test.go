package gateway_test

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// A reader is a live reply to tables of one group each. It checks that each part goes on from the last.
type reader struct {
	conn      *tls.Conn
	in        *bufio.Reader
	versions  []uint64 // by table
	positions []uint64
}

// follow sends a live request, and reads its first round. header is any further lines of the request.
func (n *node) follow(conn *tls.Conn, claims auth.Claims, header string, tables ...*pb.TableRequest) (*reader, error) {
	n.Cleanup(func() { _ = conn.NetConn().Close() })
	_ = conn.SetDeadline(time.Now().Add(5 * time.Minute))
	claims.Read = []string{"*/*"}
	body := frames(&pb.SyncRequest{Tables: tables, Codecs: []pb.Codec{pb.Codec_MODEL}, Live: true, Capability: wire.Capability})
	_, _ = fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\nContent-Type: %s\r\n%sContent-Length: %d\r\n\r\n%s",
		wire.SyncPath, must(n.cluster.IssueToken(claims)), wire.ContentType, header, len(body), body)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil) //nolint:bodyclose // the connection is closed
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		return nil, wire.ReadRefusal(response)
	}
	r := &reader{conn, bufio.NewReader(response.Body), make([]uint64, len(tables)), make([]uint64, len(tables))}
	return r, r.round()
}

func (n *node) dial(i int) *tls.Conn {
	return must(tls.Dial("tcp", n.cluster.Addrs()[i], n.cluster.TLS()))
}

func (r *reader) round() error {
	var start pb.TableStart
	for {
		kind, payload, err := wire.ReadFrame(r.in)
		if err != nil || kind == wire.End {
			return err
		}
		decode := func(m proto.Message) { _ = must(0, proto.Unmarshal(payload, m)) }
		var part pb.Part
		var end pb.TableEnd
		var refusal pb.Error
		switch kind {
		case wire.TableStart:
			decode(&start)
			r.positions[start.Table] = start.Position
		case wire.Part:
			decode(&part)
			if held := r.versions[start.Table]; part.Version < held || part.Snapshot == nil && part.LogFrom != held {
				return fmt.Errorf("table %d is at version %d, and got %v", start.Table, held, &part)
			}
			r.versions[start.Table] = part.Version
			_, err = io.CopyN(io.Discard, r.in, int64(part.Snapshot.GetSize()+part.LogSize))
		case wire.TableEnd:
			decode(&end)
			err = wire.ErrorOf(end.Error)
			if err == nil && end.Table != start.Table {
				err = fmt.Errorf("table %d ends as %d", start.Table, end.Table)
			}
		case wire.Error:
			decode(&refusal)
			err = wire.ErrorOf(&refusal)
		}
		if err != nil {
			return err
		}
	}
}

// reach reads until a table holds a position.
func (r *reader) reach(table int, position uint64) (err error) {
	for err == nil && r.positions[table] < position {
		err = r.round()
	}
	return err
}

// write saves a record through the first node, whatever that takes, and returns the position.
func (n *node) write(table *pb.TableRequest, id string, value []byte) uint64 {
	upload, _, _ := wire.SealUpload(table.Region, 0, []*pb.Edit{{Type: table.Type, Id: id, Fields: []*pb.Field{{Name: "photo", Value: value, Kind: pb.Field_BYTES}}}})
	var receipt pb.Receipt
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		response := n.post("office", frames(&pb.SyncRequest{}, upload))
		for in := bufio.NewReader(response.Body); response.StatusCode == http.StatusOK; {
			kind, payload, err := wire.ReadFrame(in)
			if err != nil {
				break
			}
			if kind == wire.Receipt {
				_ = must(0, proto.Unmarshal(payload, &receipt))
			}
		}
		if receipt.Error == nil && receipt.Position != 0 {
			return receipt.Position
		}
	}
	n.Fatalf("a write was not saved: %v", &receipt)
	return 0
}
