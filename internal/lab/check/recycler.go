package check

import (
	"fmt"

	"github.com/grouplog/grouplog/proto/pb"
)

const crateType = "crate"

// recycler scripts a clerk that uses one id again and again: it creates the record, moves it a few times, and deletes it.
// While the record lives, a put in the region that it has just left must be told where it went. Afterwards a put anywhere must apply.
type recycler struct {
	*clerk
	single   bool   // it writes to the record's path
	at, left string // the record's region, if it lives, and its previous one
}

func newRecycler(c *clerk, single bool) *recycler {
	r := &recycler{clerk: c, single: single}
	r.script = r.next
	return r
}

func (r *recycler) write(region string, atomic bool, edit *pb.Edit) *clerkUpload {
	if r.single {
		return r.sealSingle(region, edit)
	}
	return r.seal(region, atomic, edit)
}

// next may take each earlier step as done, since the clerk sends one upload at a time, and the model judges their receipts.
func (r *recycler) next() *clerkUpload {
	id := r.who.device[len(r.prefix):]
	put := &pb.Edit{Type: crateType, Id: id, Place: new(placeName(0)), Fields: []*pb.Field{jsonField(countField, fmt.Sprint(r.sequence))}}
	switch roll := r.random.IntN(4); {
	case r.at == "":
		r.at = r.who.regions[r.random.IntN(len(r.who.regions))]
		u := r.write(r.at, r.random.IntN(2) == 0, put)
		u.freesID = true
		return u
	case r.left != "" && roll == 0:
		return r.write(r.left, false, put)
	case r.left != "" && roll == 1:
		u := r.write(r.at, false, &pb.Edit{Op: pb.Edit_DELETE, Type: crateType, Id: id})
		r.at, r.left = "", ""
		return u
	}
	r.at, r.left = otherRegion(r.random, r.who.regions, r.at), r.at
	return r.write(r.left, false, &pb.Edit{Op: pb.Edit_MOVE, Type: crateType, Id: id, MovedTo: r.at})
}
