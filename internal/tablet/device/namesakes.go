package device

import (
	"cmp"
	"slices"
)

// A call names its record by the region in which the app saw it, and learns of a move only from its own receipt. So a later call
// to the same type and id in another region may be to the same record. It waits, unless the earlier call's record is known to be
// where it was, or one user has made both calls and the store has them as two records.
//
// Two rows count as two records only while the tables are in step: one short reply has brought them all, and its sync has finished.
// Otherwise a record may have moved between one table's download and the other's.

// Standing is what is known of where a record with unanswered edits is.
type Standing int

// The standings of a record.
const (
	Missing Standing = iota // the copy lacks it, or does not reach its place
	Behind                  // it was there at its table's last download, but others may be more recent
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
func (r *run) standing(name RecordName) (Standing, error) {
	standing, err := r.device.store.Standing(name)
	if standing == InCopy && r.settled(name.Table) && r.refused[name.Table] == nil {
		return Stays, err
	}
	if standing == InCopy && !r.device.cluster.InStep {
		return Behind, err
	}
	return standing, err
}

// shortReply is about what a node can write at once. It reads the tables of a longer reply at the pace of the link.
const shortReply = 16 << 10

// noteDownload is for when records are about to change in the copy.
func (r *run) noteDownload() error {
	r.staggered = r.staggered || r.followsUp || r.device.status.PartBytes > shortReply
	return r.device.setInStep(false)
}

func (d *Device) setInStep(inStep bool) error {
	if d.cluster.InStep == inStep {
		return nil
	}
	cluster := d.cluster
	cluster.InStep = inStep
	if err := d.store.SaveCluster(cluster); err != nil {
		return err
	}
	d.cluster = cluster
	return nil
}
