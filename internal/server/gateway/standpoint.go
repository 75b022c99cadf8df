package gateway

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/proto/pb"
)

// A standpoint is all that decides which bytes bring a device's table up to date: what it needs, what it holds and what it can decode.
// It is a TableRequest in three pieces, which take a tenth of the memory this way.
type standpoint struct {
	dialect
	needs string // that field, encoded
	held  holding
	rest  string // the other fields, with the cursors if they say more than a holding can
}

// A dialect is what a request says of all its tables' replies.
type dialect struct{ model, plain, headsOnly bool }

// A holding is groups and their versions, in the order of the groups.
type holding string

const heldBytes = 16

func appendHeld(to []byte, group, version uint64) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(to, group), version)
}

func (h holding) all() iter.Seq2[uint64, uint64] {
	return func(yield func(group, version uint64) bool) {
		for rest := h; len(rest) >= heldBytes; rest = rest[heldBytes:] {
			pair := []byte(rest[:heldBytes])
			if !yield(binary.LittleEndian.Uint64(pair), binary.LittleEndian.Uint64(pair[8:])) {
				return
			}
		}
	}
}

// at returns the standpoint of a request, which it leaves as it is: that may be a cached reply's.
func (d dialect) at(request *pb.TableRequest) standpoint {
	if !slices.IsSorted(request.Models) {
		request = proto.CloneOf(request)
		slices.Sort(request.Models)
	}
	needs, held, rest := make([]byte, 0, 256), make([]byte, 0, 16*heldBytes), make([]byte, 0, 64) // on the stack, if they fit
	plain := !slices.ContainsFunc(request.Cursors, func(c *pb.Cursor) bool { return c.Settled || c.Repair || c.ForeignRange != nil })
	if plain {
		for _, c := range sortedCursors(request) {
			held = appendHeld(held, c.Group, c.Version)
		}
	}
	encoded, _ := proto.Marshal(request) // only bad text fails, and this has been decoded
	for len(encoded) > 0 {
		number, _, size := protowire.ConsumeField(encoded)
		if number == 3 { // TableRequest.needs
			needs = append(needs, encoded[:size]...)
		} else if number != 4 || !plain { // cursors
			rest = append(rest, encoded[:size]...)
		}
		encoded = encoded[size:]
	}
	return standpoint{d, string(needs), holding(held), string(rest)}
}

func sortedCursors(request *pb.TableRequest) []*pb.Cursor {
	byGroup := func(a, b *pb.Cursor) int { return cmp.Compare(a.Group, b.Group) }
	if slices.IsSortedFunc(request.Cursors, byGroup) {
		return request.Cursors
	}
	return slices.SortedFunc(slices.Values(request.Cursors), byGroup)
}

// interest leaves out what changes with every update.
func (s standpoint) interest() standpoint {
	s.held = ""
	return s
}

func (s standpoint) size() int { return len(s.needs) + len(s.held) + len(s.rest) }

func (s standpoint) request() *pb.TableRequest {
	request := new(pb.TableRequest)
	_ = proto.Unmarshal([]byte(s.needs+s.rest), request) // at has made them
	for group, version := range s.held.all() {
		request.Cursors = append(request.Cursors, &pb.Cursor{Group: group, Version: version})
	}
	return request
}

func (d dialect) encoding() *pb.Encoding {
	return &pb.Encoding{Model: d.model, Plain: d.plain, Appends: true}
}
