package device

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// A call names its record by the region in which the app saw it, and learns of a move only from its own receipt. So a later call
// to the same type and id in another region may be to the same record. It waits, unless the earlier call's record is known to be
// where it was, or one user has made both calls and the store has them as two records.
//
// A record may have moved between one table's download and the other's, even within one reply. So two rows count as two records
// only once a node has said, after the calls were made, that the earlier call's record is still where it was.

// Standing is what is known of where a record with unanswered edits is.
type Standing int

// The standings of a record.
const (
	Missing Standing = iota // the copy lacks it, or does not reach its place
	Behind                  // it was there at its table's last download, but a node has not found it there since
	InCopy                  // it was there at the last download
	Stays                   // it is there now, or its first edit is an unsent put by an app that saw no such record
)

// namesakes has the records of the calls so far. One id may be in thousands of regions, so it asks about each record only when needed.
type namesakes struct {
	standing func(RecordName) Standing
	latest   map[RecordName]namesake
	unasked  map[[2]string][]namesake // by type and id
	doubted  map[[2]string][]namesake // likewise, those that may be elsewhere
}

type namesake struct {
	region, author string
	origin         RecordName // the record before the calls so far have moved it
	standing       Standing
}

func newNamesakes(standing func(RecordName) Standing) namesakes {
	return namesakes{standing, map[RecordName]namesake{}, map[[2]string][]namesake{}, map[[2]string][]namesake{}}
}

func (n namesakes) of(c Call, t Touch) namesake {
	source := t.RecordName
	source.Region = c.Region
	return namesake{region: t.Region, author: c.Author, origin: cmp.Or(n.latest[t.RecordName].origin, n.latest[source].origin, source)}
}

func (n namesakes) note(c Call) {
	for _, t := range c.Records {
		id, s := [2]string{t.Type, t.ID}, n.of(c, t)
		if c.Requeued { // its record has moved, and may do so again before it arrives
			n.doubt(id, s)
		} else if n.latest[t.RecordName] != s {
			n.unasked[id] = append(n.unasked[id], s)
		}
		n.latest[t.RecordName] = s
	}
}

// doubt keeps two regions of a kind at most, since one of those is sure to differ from a later call's.
func (n namesakes) doubt(id [2]string, s namesake) {
	alike := 0
	for _, other := range n.doubted[id] {
		if other.author == s.author && other.standing == s.standing {
			alike++
			if alike == 2 || other.region == s.region {
				return
			}
		}
	}
	n.doubted[id] = append(n.doubted[id], s)
}

func (n namesakes) awaitedBy(c Call) bool {
	return slices.ContainsFunc(c.Records, func(t Touch) bool {
		id := [2]string{t.Type, t.ID}
		n.unasked[id] = slices.DeleteFunc(n.unasked[id], func(s namesake) bool {
			if s.region == t.Region {
				return false
			}
			s.standing = n.standing(s.origin)
			if s.standing != Stays {
				n.doubt(id, s)
			}
			return true
		})
		return slices.ContainsFunc(n.doubted[id], func(s namesake) bool {
			return s.region != t.Region && (s.standing < InCopy || s.author != c.Author || n.standing(n.of(c, t).origin) == Missing)
		})
	})
}

// standing adds to what the store knows. The run began after the calls that it sends were made, so a table that it has brought
// up to date is more recent than they are.
func (r *run) standing(o *outbox, name RecordName) (Standing, error) {
	standing, err := r.device.store.Standing(name)
	if standing == InCopy && r.settled(name.Table) && r.refused[name.Table] == nil {
		return Stays, err
	}
	if standing != InCopy || r.surrender {
		return standing, err
	}
	if r.stays == nil || r.staysAfter != r.lastEdit {
		if len(o.unlocated) < wire.MaxLocated && !slices.Contains(o.unlocated, name) {
			o.unlocated = append(o.unlocated, name)
		}
	} else if !r.stays[name] {
		return Behind, err
	}
	return InCopy, err
}

// planLocating makes p a request that only asks where records are, if the outbox has taken any to be where the copy has them.
// To hold the later calls back instead would do as well. But then copies of a store would number their uploads differently.
func (r *run) planLocating(p *plan, o *outbox) bool {
	if len(o.unlocated) == 0 {
		return false
	}
	p.unlocated = o.unlocated
	for _, name := range p.unlocated {
		p.message.Locate = append(p.message.Locate, &pb.RecordRef{Region: name.Region, Type: name.Type, Id: name.ID})
	}
	r.nameHome(p)
	return true
}

func (x *reading) whereabouts(answer *pb.Whereabouts) error {
	if len(answer.Stays) != len(x.message.Locate) {
		return fmt.Errorf("the reply locates %d records, not %d", len(answer.Stays), len(x.message.Locate))
	}
	x.located = answer.Stays
	return nil
}

// noteLocated ends such a request. A record that the node has not found, or a node of 0.3.0 has not looked for, may be elsewhere.
func (x *reading) noteLocated() {
	x.run.stays, x.run.staysAfter = map[RecordName]bool{}, x.run.lastEdit
	x.run.progressed, x.run.locatedLast = true, true
	for i, stays := range x.located {
		x.run.stays[x.unlocated[i]] = stays
	}
}
