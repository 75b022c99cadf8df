package device

import (
	"slices"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// An edit that is not sent, because it is another user's or still lacks its value, gets no receipt to say that its record has moved.
// So once the tables are up to date, a sync asks where such records have gone. The store then shows the edits there.

// findStrays reports whether the next request has any records to ask about.
func (r *run) findStrays() (bool, error) {
	if r.surrender {
		return false, nil
	}
	strays, err := r.device.store.Strays()
	strays = slices.DeleteFunc(strays, func(name RecordName) bool { return r.unmoved[name] })
	r.strays = strays[:min(len(strays), wire.MaxLocated)]
	return len(strays) > 0, err
}

func (r *run) askAfterStrays(p *plan) {
	for _, name := range r.strays {
		p.message.Locate = append(p.message.Locate, &pb.RecordRef{Region: name.Region, Type: name.Type, Id: name.ID})
	}
}

// whereabouts takes any answer as the run's last about a record, unless it names another region to ask.
func (x *reading) whereabouts(answer *pb.Whereabouts) error {
	for i, name := range x.run.strays {
		if i >= len(answer.MovedTo) || answer.MovedTo[i] == "" {
			x.run.unmoved[name] = true
		} else if err := x.run.device.store.NoteMoved(name, answer.MovedTo[i]); err != nil {
			return err
		}
		x.run.progressed = true
	}
	x.run.strays = nil
	return nil
}
