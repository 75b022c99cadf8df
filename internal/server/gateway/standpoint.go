package gateway

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/proto/pb"
)

// A standpoint is all that decides which bytes bring a device's table up to date: what it needs, what it holds and what it can decode.
type standpoint struct {
	dialect
	encoded string // its TableRequest, which takes a tenth of the memory this way
}

// A dialect is what a request says of all its tables' replies.
type dialect struct{ model, plain, headsOnly bool }

// at returns the standpoint of a request.
func (d dialect) at(request *pb.TableRequest) standpoint {
	request = proto.CloneOf(request) // it may be a cached reply's
	slices.SortFunc(request.Cursors, func(a, b *pb.Cursor) int { return cmp.Compare(a.Group, b.Group) })
	slices.Sort(request.Models)
	encoded, _ := proto.Marshal(request) // only bad text fails, and this has been decoded
	return standpoint{d, string(encoded)}
}

func (s standpoint) request() *pb.TableRequest {
	request := new(pb.TableRequest)
	_ = proto.Unmarshal([]byte(s.encoded), request) // at has made it
	return request
}

func (d dialect) encoding() *pb.Encoding {
	return &pb.Encoding{Model: d.model, Plain: d.plain, Appends: true}
}
