package check

import (
	"maps"
	"slices"

	"github.com/grouplog/grouplog/proto/pb"
)

// unseenByFirstVersion returns the verdict of a put or a delete by version 1 that has destroyed something that its device may not
// have had. The model does not know what the device had, so it takes the receipt's word for that, and checks the values that are kept.
func unseenByFirstVersion(old row, edit *pb.Edit, plain verdict, told *pb.Outcome) verdict {
	if plain.failed || edit.Op != pb.Edit_PUT && edit.Op != pb.Edit_DELETE || edit.SeenHash != nil || edit.RequireHash != nil {
		return plain
	}
	switch code := told.GetConflict().GetCode(); {
	case code == "deleted" && old.key == "" && edit.Op == pb.Edit_PUT && edit.SeenPlace != nil:
		return verdict{old, code + describeLost(edit), true}
	case code != "overwrote" || old.key == "":
		return plain
	}
	var lost []*pb.Field
	names := slices.Concat(slices.Collect(maps.Keys(old.fields)), slices.Collect(maps.Keys(plain.after.fields)))
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		if was := old.fields[name]; was != plain.after.fields[name] {
			lost = append(lost, jsonField(name, was.text))
		}
	}
	plain.outcome = "overwrote" + describeFields(lost)
	if old.key != plain.after.key {
		plain.outcome += " at " + placeOf(old.key)
	}
	return plain
}
