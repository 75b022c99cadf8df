package gateway_test

import (
	"crypto/tls"
	"encoding/binary"
	"testing"

	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// followDirectly is follow with the library's handshake.
func (n *node) followDirectly(device string, tables ...*pb.TableRequest) *reader {
	config := n.cluster.TLS().Clone()
	config.NextProtos = []string{"http/1.1", wire.AdmissionHint(0)}
	return must(n.follow(must(tls.Dial("tcp", n.cluster.Addrs()[0], config)), auth.Claims{Device: device}, rareHeartbeats, tables...))
}

func amendment(tables ...*pb.TableRequest) []byte {
	body := frames(&pb.SyncRequest{Tables: tables})
	return append(binary.AppendUvarint([]byte{byte(wire.Amend)}, uint64(len(body))), body...)
}

func (r *reader) takeTurn() {
	must(r.conn.Write([]byte{byte(wire.Amend), 0}))
	for kind := wire.Heartbeat; kind != wire.Amend; {
		next, _, err := wire.ReadFrame(r.in)
		kind = must(next, err)
	}
}

func TestAnAmendmentContinuesFromWhatWasSent(t *testing.T) {
	t.Parallel()
	n := startNode(t)
	ana, ben := n.followDirectly("ana", poles...), n.followDirectly("ben", poles...)
	for i := range 20 { // so that the log is less than a snapshot
		n.allReach([]*reader{ana, ben}, n.write(poles[0], string(rune('a'+i)), random(100)))
	}
	ana.takeTurn()
	n.allReach([]*reader{ben}, n.write(poles[0], "a", random(100))) // their audience moves on
	must(ana.conn.Write(amendment(&pb.TableRequest{Region: poles[0].Region, Type: poles[0].Type, Change: pb.TableRequest_CONTINUE})))
	if err := ana.round(); err != nil || ana.versions[0] != ben.versions[0] {
		t.Fatalf("the amendment has brought version %d, not %d: %v", ana.versions[0], ben.versions[0], err)
	}
	n.allReach([]*reader{ana, ben}, n.write(poles[0], "a", random(100)))
}

func TestABadAmendmentEndsOnlyItsOwnReply(t *testing.T) {
	t.Parallel()
	n := startNode(t)
	good := n.followDirectly("good", poles...)
	for name, sent := range map[string][]byte{
		"another frame":   {byte(wire.End), 0},
		"empty":           {byte(wire.Amend), 0},
		"too large":       binary.AppendUvarint([]byte{byte(wire.Amend)}, 1<<40),
		"a gap":           amendment(&pb.TableRequest{Region: "east", Type: "cable", Number: 2}),
		"a number twice":  amendment(cables, cables),
		"another's place": amendment(&pb.TableRequest{Region: "east", Type: "cable", Change: pb.TableRequest_CONTINUE}),
	} {
		r := n.followDirectly("bad", poles...)
		r.takeTurn()
		must(r.conn.Write(sent))
		if err := r.round(); err == nil || wire.RefusalFor(err).Code != wire.CodeMalformed {
			t.Errorf("%s: %v", name, err)
		}
	}
	n.allReach([]*reader{good}, n.write(poles[0], "a", nil))
}
