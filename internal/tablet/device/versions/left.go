package versions

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/proto/pb"
)

// A put sets its fields even if an earlier edit fails or is withdrawn. That must not go for a value which it has only taken over from
// such an edit, and which its author has not asked for. The store marks those fields with Existed, which a put has no other use for.

func leave(put *pb.Edit, fields []string) {
	for _, name := range fields {
		if at := slices.IndexFunc(put.Fields, func(f *pb.Field) bool { return f.Name == name }); at >= 0 {
			put.Fields[at].Existed = true
		} else {
			put.Fields = append(put.Fields, &pb.Field{Name: name, Kind: pb.Field_ABSENT, Existed: true})
		}
	}
}

// Leaves reports whether a reviewed put leaves a field to the earlier edits.
func Leaves(put *pb.Edit, field string) bool {
	return put != nil && put.Op == pb.Edit_PUT && slices.ContainsFunc(put.Fields, func(f *pb.Field) bool { return f.Existed && f.Name == field })
}

// Unmarked returns an edit without those marks.
func Unmarked(e *pb.Edit) *pb.Edit {
	if e.Op != pb.Edit_PUT || !slices.ContainsFunc(e.Fields, (*pb.Field).GetExisted) {
		return e
	}
	e = proto.CloneOf(e)
	e.Fields = slices.DeleteFunc(e.Fields, func(f *pb.Field) bool { return f.Kind == pb.Field_ABSENT })
	for _, f := range e.Fields {
		f.Existed = false
	}
	return e
}
