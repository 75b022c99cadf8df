package device

import (
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// An edit that is not sent, because it is another user's or still lacks its value, gets no receipt to say that its record has moved.
// So a sync asks where such an edit would end up: ahead of its first tables, in case it is cut, and again if those change a row with its id.
// It always asks from the region that the edit was made for, as the server does, since a delete or a restore may have ended the trail.

// Stray is a record with unanswered edits, in the region that they were made for.
type Stray struct {
	RecordName
	At     string // the region in which it was last known to be
	Held   bool   // the copy has it there
	Left   bool   // that row is only kept in view, since its table has lost it
	Absent bool   // the store has no row of it there, not even outside the needs
	Rows   uint64 // a hash of the copy's rows with its type and id
}

// sighting is a stray without its rows.
type sighting struct {
	RecordName
	at string
}

// findStrays reports whether the next request has any records to ask about, or to fetch from where they were found.
func (r *run) findStrays(ahead bool) (bool, error) {
	strays, err := r.device.store.Strays(ahead)
	strays = slices.DeleteFunc(strays, func(s Stray) bool {
		return r.surrender || r.located[sighting{s.RecordName, s.At}] == s.Rows && !r.missed(s)
	})
	r.strays = strays[:min(len(strays), wire.MaxLocated)]
	if ahead || len(strays) > 0 || err != nil {
		return len(strays) > 0, err
	}
	return r.takeUpKept()
}

// missed reports whether the run has fetched the place where a record was found, without the record. It has moved on meanwhile.
func (r *run) missed(s Stray) bool {
	name := s.where()
	return s.Absent && r.wantsFound(name) && r.settled(name.Table) && r.refused[name.Table] == nil
}

func (s Stray) where() RecordName {
	name := s.RecordName
	name.Region = s.At
	return name
}

func (r *run) wantsFound(name RecordName) bool {
	place, found := r.places[name]
	return found && slices.ContainsFunc(r.wanted, func(n Need) bool { return n.Table == name.Table && n.Contains(record.MakeKey(place, name.ID)) })
}

// askAfterStrays reports whether the tables have to wait for more questions than one request takes.
func (r *run) askAfterStrays(p *plan) (more bool, err error) {
	if r.heardAt.IsZero() || r.lostSince {
		_, err = r.findStrays(true)
		r.lostSince = (r.lostSince || r.sharesRestore()) && len(r.strays) > 0
		more = r.lostSince && len(r.strays) == wire.MaxLocated
	}
	for _, s := range r.strays {
		p.message.Locate = append(p.message.Locate, &pb.RecordRef{Region: s.Region, Type: s.Type, Id: s.ID})
	}
	return more, err
}

func (x *reading) whereabouts(answer *pb.Whereabouts) error {
	r := x.run
	for _, left := range answer.Left {
		if err := x.noteReached(left.Region, x.onTrails, left.Reached); err != nil {
			return err
		}
	}
	if len(answer.Mended) > 0 {
		if err := r.device.store.NoteMended(answer.Mended); err != nil {
			return err
		}
	}
	for i, s := range r.strays[:min(len(r.strays), len(x.message.Locate))] {
		if i < len(answer.MovedTo) && answer.MovedTo[i] != "" && answer.MovedTo[i] != s.At {
			r.moved[s] = answer.MovedTo[i]
			r.fetchAgain(s.Type)
		}
		delete(r.places, s.where())
		if place, found := answer.Places[uint32(i)]; found && i < len(answer.MovedTo) {
			name := s.RecordName
			name.Region = answer.MovedTo[i]
			r.places[name] = place
		}
		if r.missed(s) || s.Left && !r.live && r.wantsFound(s.where()) { // it has come back since
			r.fetchAgain(s.Type)
		}
		r.located[sighting{s.RecordName, s.At}], r.progressed = s.Rows, true
	}
	r.strays = nil
	return r.noteMoved()
}

// fetchAgain is for a record that may have moved since the run fetched its tables. The copy would have it in neither region of its edits.
func (r *run) fetchAgain(typ string) {
	for table := range r.targets {
		if table.Type == typ {
			delete(r.targets, table)
			delete(r.levelling, table)
			delete(r.done, table)
		}
	}
}

// noteMoved tells the store where records have gone. It knows one such region for an edit, so it keeps the last until both tables have come.
func (r *run) noteMoved() error {
	for s, target := range r.moved {
		stale := func(n Need) bool {
			return (n.Table.Region == s.At || n.Table.Region == target) && n.Table.Type == s.Type && !r.settled(n.Table)
		}
		if s.Held && s.At != s.Region && slices.ContainsFunc(r.wanted, stale) {
			continue
		}
		if err := r.device.store.NoteMoved(s, target); err != nil {
			return err
		}
		delete(r.moved, s)
		delete(r.located, sighting{s.RecordName, target}) // the run's own uploads may have moved it since
	}
	return nil
}
