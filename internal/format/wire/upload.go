package wire

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// SealUpload returns an upload of these edits, without its numbers, and the sum that names its content. calls, if there are any, divide the edits.
func SealUpload(region string, nonce uint64, edits []*pb.Edit, calls ...*pb.Call) (*pb.Upload, uint64, error) {
	content, err := proto.MarshalOptions{Deterministic: true}.Marshal(&pb.EditList{Nonce: nonce, Edits: edits, Calls: calls})
	if err != nil {
		return nil, 0, Refuse(CodeMalformed, "%v", err)
	}
	var types []string
	for _, e := range edits {
		if e.Op != pb.Edit_SKIP && !slices.Contains(types, e.Type) {
			types = append(types, e.Type)
		}
	}
	return Pack(region, types, content), xxhash.Sum64(content), nil
}

// CallID returns the default id of the call that starts at an edit of an upload.
func CallID(writer, sequence, sum uint64, firstEdit int) uint64 {
	var name []byte
	for _, n := range []uint64{writer, sequence, sum, uint64(firstEdit)} {
		name = binary.LittleEndian.AppendUint64(name, n)
	}
	return xxhash.Sum64(name)
}

// InDoubt reports whether a call that a tablet has given up with this code may have been saved all the same.
func InDoubt(code string) bool {
	return slices.Contains([]string{CodeSequenceReused, CodeBelowWatermark, CodeOutOfOrder, record.CodeOutcomeUnknown, record.CodeDamaged}, code)
}

// RepeatMarks returns what a record remembers of an edit that makes a failed one again, whose id is given, or else 0.
// An add or an append has a mark for each of its MarkedParts, since only some may have failed.
func RepeatMarks(e *pb.Edit, failed uint64) (marks []uint64) {
	if failed == 0 {
		return nil
	}
	if !record.Accumulates(e) {
		return []uint64{failed}
	}
	for _, f := range MarkedParts(e) {
		marks = append(marks, FieldMark(f, failed))
	}
	return marks
}

// MarkedParts returns the fields of an add or an append, and its place, if it sets one, as a field without a name.
func MarkedParts(e *pb.Edit) []*pb.Field {
	if e.Place == nil {
		return e.Fields
	}
	return append(slices.Clip(e.Fields), &pb.Field{Value: []byte(*e.Place)})
}

// FieldMark is the one for a field of an add or an append.
func FieldMark(f *pb.Field, failed uint64) uint64 {
	return failed + record.Hash([]byte(f.Name), f.Value)
}

// MaxAuthor bounds the bytes of the author that a surrendered upload names.
const MaxAuthor = 256

// A smaller upload hardly ever shrinks, and trying costs more than all the rest of sending it.
const leastCompressed = 96

// Pack returns an upload of an encoded EditList, without its numbers.
func Pack(region string, types []string, content []byte) *pb.Upload {
	upload := &pb.Upload{Region: region, Types: types, Content: content}
	if len(content) < leastCompressed {
		return upload
	}
	if packed := quickEncoder.EncodeAll(content, nil); len(packed) < len(content) {
		upload.Content, upload.Compressed = packed, true
	}
	return upload
}

// EachOutcome yields outcomes with one edit each, in place of those that stand for a range.
func EachOutcome(outcomes []*pb.Outcome) iter.Seq[*pb.Outcome] {
	return func(yield func(*pb.Outcome) bool) {
		for _, o := range outcomes {
			for n := range min(o.More, MaxUploadEdits) + 1 {
				if !yield(&pb.Outcome{Edit: o.Edit + n, Rejection: o.Rejection, Conflict: o.Conflict, Listed: o.Listed}) {
					return
				}
			}
		}
	}
}

// EachField visits the length-delimited fields of an encoded message, up to the first malformed one.
func EachField(message []byte, visit func(protowire.Number, []byte)) {
	for len(message) > 0 {
		number, kind, size := protowire.ConsumeTag(message)
		if size < 0 {
			return
		}
		var value []byte
		message = message[size:]
		if kind == protowire.BytesType {
			value, size = protowire.ConsumeBytes(message)
		} else {
			size = protowire.ConsumeFieldValue(number, kind, message)
		}
		if size < 0 {
			return
		}
		if kind == protowire.BytesType {
			visit(number, value)
		}
		message = message[size:]
	}
}

// AddMark names an add or an append in pb.Added, whichever upload it is sent in.
func AddMark(e *pb.Edit, madeMS int64) uint64 {
	mark := uint64(madeMS) + uint64(e.Salt)<<32
	for _, f := range e.Fields {
		mark += xxhash.Sum64String(e.Type + "\x00" + e.Id + "\x00" + e.Op.String() + "\x00" + f.Name + "\x00" + string(f.Value))
	}
	return mark
}

// MaxReviewAfter bounds Upload.review_after.
const MaxReviewAfter = 64

// MaxMadeSince bounds Upload.made_since.
const MaxMadeSince = 16
