package gateway

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// mostErasuresTold bounds a Hello. The device asks for the rest in its next sync.
const mostErasuresTold = 10_000

var errErased = wire.Refuse(wire.CodeUnavailable, "a record has been erased: connect again to learn which")

// erasures answers the request's ErasuresWanted, from memory. A device that asks nothing hears only that there are some.
func (s *session) erasures() *pb.Erasures {
	all, wanted := s.cluster.Erasures(), s.request.Erasures
	behind := func(t *pb.ErasuresWanted_Table) bool { return t.After < all.Through() }
	if all.Through() <= wanted.GetAfter() && !slices.ContainsFunc(wanted.GetTables(), behind) {
		return nil
	}
	told := &pb.Erasures{Through: all.Through()}
	if wanted == nil {
		return told
	}
	asked := map[record.Table]uint64{}
	for _, t := range s.request.Tables {
		asked[record.Table{Region: t.Region, Type: t.Type}] = wanted.After
	}
	covers := func(region, typ string) bool { return s.grant.CanRead(region, typ) || s.grant.CanWrite(region, typ) }
	for i, t := range wanted.Tables {
		asked[record.Table{Region: t.Region, Type: t.Type}] = t.After
		if !covers(t.Region, t.Type) {
			told.Uncovered = append(told.Uncovered, uint32(i))
		}
	}
	var found []*pb.Erasure
	for table, after := range asked {
		if some := all.AfterIn(table, after); len(some) > 0 && covers(table.Region, table.Type) {
			found = append(found, some[:min(len(some), mostErasuresTold+1)]...)
		}
	}
	slices.SortFunc(found, func(a, b *pb.Erasure) int { return cmp.Compare(a.Number, b.Number) })
	found = slices.Compact(found)
	if len(found) > mostErasuresTold {
		found, told.Through = found[:mostErasuresTold], found[mostErasuresTold-1].Number
	}
	for _, e := range found {
		e = proto.CloneOf(e)
		e.Name, e.Region, e.OrderedMs = "", "", 0
		for region := range e.Positions {
			if !covers(region, e.Type) {
				delete(e.Positions, region)
			}
		}
		told.Erasures = append(told.Erasures, e)
	}
	return told
}

// checkErasures has the device connect again soon, if one of its tables has had an erasure that only a Hello can tell it of.
func (l *liveReply) checkErasures(through uint64) {
	if through == l.told.erased || l.erasing.Swap(true) {
		return
	}
	time.AfterFunc(rand.N(renewalSpread), func() {
		l.writing.Lock()
		defer l.doneWriting()
		l.erasing.Store(false)
		if l.ctx.Err() != nil {
			return
		}
		erased := map[uint32]bool{}
		for _, e := range l.cluster.Erasures().After(max(l.told.erased, l.erased)) {
			for region := range e.Positions {
				erased[tableSum(region, e.Type)] = true
			}
		}
		if slices.ContainsFunc(l.subscriptions, func(s *subscription) bool { return s != nil && erased[s.table] }) {
			l.end(errErased)
		}
		l.erased = max(l.erased, through)
	})
}

// tableSum stands for a table where a mistake costs only a reconnect.
func tableSum(region, typ string) uint32 {
	return uint32(xxhash.Sum64String(region)*31 + xxhash.Sum64String(typ))
}
