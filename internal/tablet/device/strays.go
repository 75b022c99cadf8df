package device

import (
	"slices"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// An edit that is not sent, because it is another user's or still lacks its value, gets no receipt to say that its record has moved.
// So a sync asks where such records are: ahead of its first tables, in case it is cut, and after its last if any have left the copy.
// The store then shows the edits where the records are.

// findStrays reports whether the next request has any records to ask about.
func (r *run) findStrays(ahead bool) (bool, error) {
	if r.surrender {
		return false, nil
	}
	strays, err := r.device.store.Strays(ahead)
	strays = slices.DeleteFunc(strays, func(name RecordName) bool { return r.unmoved[name] })
	r.strays, r.ahead = strays[:min(len(strays), wire.MaxLocated)], ahead
	return len(strays) > 0, err
}

func (r *run) askAfterStrays(p *plan) (err error) {
	if r.heardAt.IsZero() {
		_, err = r.findStrays(true)
	}
	for _, name := range r.strays {
		p.message.Locate = append(p.message.Locate, &pb.RecordRef{Region: name.Region, Type: name.Type, Id: name.ID})
	}
	return err
}

// whereabouts takes an answer about a record that has left the copy as the run's last, unless it names another region to ask.
func (x *reading) whereabouts(answer *pb.Whereabouts) error {
	for i, name := range x.run.strays[:min(len(x.run.strays), len(x.message.Locate))] {
		if i >= len(answer.MovedTo) || answer.MovedTo[i] == "" {
			x.run.unmoved[name] = !x.run.ahead
		} else if err := x.run.device.store.NoteMoved(name, answer.MovedTo[i]); err != nil {
			return err
		}
		x.run.progressed = true
	}
	x.run.strays = nil
	return nil
}
