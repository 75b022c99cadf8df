package gateway_test

import (
	"bufio"
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestARequestLocatesOnlyWhatItsTokenMayRead(t *testing.T) {
	n := startNode(t)
	office := devicetest.SiteOf(t, n.cluster)
	request := new(pb.SyncRequest)
	for i, trail := range [][]string{{"north"}, {"north", "south", "east"}, {"north", "south"}, {"south"}} {
		id := fmt.Sprint(i)
		office.Write(trail[0], &pb.Edit{Type: "pole", Id: id})
		for at, to := range trail[1:] {
			office.Write(trail[at], &pb.Edit{Op: pb.Edit_MOVE, Type: "pole", Id: id, MovedTo: to})
		}
		request.Locate = append(request.Locate, &pb.RecordRef{Region: trail[0], Type: "pole", Id: id})
	}
	request.Locate = append(request.Locate, &pb.RecordRef{Region: "east", Type: "unknown", Id: "0"})
	office.Eventually("the node has found them in time", func() bool {
		var answer pb.Whereabouts
		for in := bufio.NewReader(n.post("t", frames(request)).Body); answer.Stays == nil; {
			kind, payload, err := wire.ReadFrame(in)
			if must(kind, err) == wire.Whereabouts {
				must(0, proto.Unmarshal(payload, &answer))
			}
		}
		if !slices.Equal(answer.Stays[1:], make([]bool, 4)) {
			t.Fatalf("the token is told %v", answer.Stays)
		}
		if told := answer.MovedTo; !slices.Contains([]string{"", "north"}, told[0]) || told[1] == "east" || told[3] != "" || !slices.Contains([]string{"", "east"}, told[4]) {
			t.Fatalf("the token is told %q", told)
		}
		return answer.Stays[0] && slices.Equal(answer.MovedTo, []string{"north", "south", "south", "", "east"})
	})

	for want, refs := range map[string][]*pb.RecordRef{
		"400 malformed": {{Region: "north", Type: "pole"}},
		"413 too_large": slices.Repeat(request.Locate[:1], wire.MaxLocated+1),
	} {
		if got := summary(n.post("t", frames(&pb.SyncRequest{Locate: refs}))); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
