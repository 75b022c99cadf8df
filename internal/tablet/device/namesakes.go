package device

import (
	"cmp"
	"slices"
)

// A call names its record by the region in which the app saw it, and learns of a move only from its own receipt. So a later call
// to the same type and id in another region may be to the same record. It waits, unless the earlier call's record is known to be
// where it was. A row in each region proves nothing: they are downloaded at different times, and may show one record twice.

// Standing is what is known of where a record with unanswered edits is.
type Standing int

// The standings of a record.
const (
	Missing Standing = iota // the copy lacks it, or does not reach its place
	InCopy                  // it was there at the last download
	Stays                   // it is there now, or its first edit is an unsent put by an app that saw no such record
)

// namesakes has the records of the calls so far. One id may be in thousands of regions, so it asks about each record only when needed.
type namesakes struct {
	standing func(RecordName) Standing
	latest   map[RecordName]namesake
	unasked  map[[2]string][]namesake // by type and id
	doubted  map[[2]string][]string   // likewise, the regions of those that may be elsewhere
}

func newNamesakes(standing func(RecordName) Standing) namesakes {
	return namesakes{standing, map[RecordName]namesake{}, map[[2]string][]namesake{}, map[[2]string][]string{}}
}

type namesake struct {
	region string
	origin RecordName // the record before the calls so far have moved it
}

func (n namesakes) note(c Call) {
	for _, t := range c.Records {
		source := t.RecordName
		source.Region = c.Region
		id, s := [2]string{t.Type, t.ID}, namesake{t.Region, cmp.Or(n.latest[t.RecordName].origin, n.latest[source].origin, source)}
		if c.Requeued { // its record has moved, and may do so again before it arrives
			n.doubt(id, t.Region)
		} else if n.latest[t.RecordName] != s {
			n.unasked[id] = append(n.unasked[id], s)
		}
		n.latest[t.RecordName] = s
	}
}

// doubt keeps two regions at most, since one of those is sure to differ from a later call's.
func (n namesakes) doubt(id [2]string, region string) {
	if len(n.doubted[id]) < 2 && !slices.Contains(n.doubted[id], region) {
		n.doubted[id] = append(n.doubted[id], region)
	}
}

func (n namesakes) awaitedBy(c Call) bool {
	return slices.ContainsFunc(c.Records, func(t Touch) bool {
		id := [2]string{t.Type, t.ID}
		n.unasked[id] = slices.DeleteFunc(n.unasked[id], func(s namesake) bool {
			if s.region != t.Region && n.standing(s.origin) != Stays {
				n.doubt(id, s.region)
			}
			return s.region != t.Region
		})
		return slices.ContainsFunc(n.doubted[id], func(region string) bool { return region != t.Region })
	})
}

// standing adds to what the store knows. The run began after the calls that it sends were made, so a table that it has brought
// up to date is more recent than they are.
func (r *run) standing(name RecordName) (Standing, error) {
	standing, err := r.device.store.Standing(name)
	if standing == InCopy && r.settled(name.Table) && r.refused[name.Table] == nil {
		return Stays, err
	}
	return standing, err
}
