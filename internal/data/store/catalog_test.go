package store

import (
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// fillAtRandom sets every field that a message has, or will have, but for a few. Its lists have one length.
func fillAtRandom(m protoreflect.Message, random *rand.Rand) {
	value := func(field protoreflect.FieldDescriptor, empty protoreflect.Value) protoreflect.Value {
		switch n := random.Uint64() >> random.IntN(64); field.Kind() {
		case protoreflect.MessageKind:
			fillAtRandom(empty.Message(), random)
			return empty
		case protoreflect.BytesKind:
			b := make([]byte, random.IntN(100))
			for i := range b {
				b[i] = byte(random.Uint32())
			}
			return protoreflect.ValueOfBytes(b)
		case protoreflect.Int64Kind:
			return protoreflect.ValueOfInt64(int64(n >> 20))
		case protoreflect.Uint32Kind:
			return protoreflect.ValueOfUint32(uint32(n))
		default:
			if field.Name() == "sizes" {
				n = uint64(uint32(n))
			}
			return protoreflect.ValueOfUint64(n)
		}
	}
	length := 1 + random.IntN(12)
	for i := range m.Descriptor().Fields().Len() {
		switch field := m.Descriptor().Fields().Get(i); {
		case field.IsList():
			for list := m.Mutable(field).List(); list.Len() < length; {
				list.Append(value(field, list.NewElement()))
			}
		case random.IntN(4) > 0:
			m.Set(field, value(field, m.NewField(field)))
		}
	}
}

func TestCatalogRowsDecodeAsTheirMessages(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, room := range []*catalogRoom{nil, {left: 100}} {
		var checks []func() // they come last, since rows that share arrays could overwrite each other
		for range 200 {
			state, info := new(pb.LocalState), new(pb.GroupInfo)
			fillAtRandom(state.ProtoReflect(), random)
			fillAtRandom(info.ProtoReflect(), random)
			for _, s := range state.Snapshots {
				if s.Model == nil {
					s.Digest = 0
				}
			}
			encoded, err := proto.Marshal(state)
			must(t, err)
			decoded, err := room.decodeLocalState(encoded)
			must(t, err)
			clear(encoded)
			encoded, err = proto.Marshal(info)
			must(t, err)
			lineage, err := room.decodeLineage(encoded)
			must(t, err)
			clear(encoded)
			checks = append(checks, func() {
				again := new(pb.LocalState)
				encoded, err := decoded.encode()
				must(t, err)
				if err := proto.Unmarshal(encoded, again); err != nil || !proto.Equal(again, state) {
					t.Fatalf("got %v, want %v: %v", again, state, err)
				}
				want := &Lineage{
					Range: record.RangeOf(info.Range), Start: record.Version(info.Start),
					Parents: record.Numbers[record.GroupID](info.Parents), Children: record.Numbers[record.GroupID](info.Children),
				}
				if info.CreatedMs != 0 {
					want.Created = time.UnixMilli(info.CreatedMs)
				}
				if !reflect.DeepEqual(lineage, want) {
					t.Fatalf("got %+v, want %+v", lineage, want)
				}
			})
		}
		for _, check := range checks {
			check()
		}
	}
}

func TestALocalStateWithTooFewOrTooManySizesIsRefused(t *testing.T) {
	for _, sizes := range [][]uint64{nil, {1, 2}} {
		encoded, err := proto.Marshal(&pb.LocalState{Snapshots: []*pb.LocalState_Snapshot{{FirstKeys: [][]byte{{1}}, Sizes: sizes}}})
		must(t, err)
		if _, err := decodeLocalState(encoded); err == nil {
			t.Errorf("one chunk with the sizes %v is accepted", sizes)
		}
	}
}
