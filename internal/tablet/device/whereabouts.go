package device

import (
	"fmt"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// A log does not tell a move from a delete, and an id is unique only within its region. An edit learns of a move from its receipt.
// A patch that still waits for its value gets none, so requests ask where its record is, once the copy has that id in another region.
// The answer comes before the receipts, so the patch is there in time to give way to an edit that was made in the new region.

// Unplaced is a record with such a patch. It is asked about again when its rows change.
type Unplaced struct {
	RecordName
	Here      bool // the copy has it in its own region
	Elsewhere int  // in how many others the copy has its id
}

func (n RecordName) proto() *pb.RecordRef {
	return &pb.RecordRef{Region: n.Region, Type: n.Type, Id: n.ID}
}

// unplaced returns as many as a request may ask about.
func (r *run) unplaced() ([]Unplaced, error) {
	if r.surrender {
		return nil, nil
	}
	all, err := r.device.store.Unplaced()
	return all[:min(len(all), wire.MaxLocated)], err
}

func (r *run) askAboutLate(p *plan) (err error) {
	p.unplaced, err = r.unplaced()
	for _, u := range p.unplaced {
		p.message.Locate = append(p.message.Locate, u.proto())
	}
	return err
}

func (x *reading) whereabouts(answer *pb.Whereabouts) error {
	if len(answer.Records) != len(x.message.Locate) {
		return fmt.Errorf("the reply locates %d records, not %d", len(answer.Records), len(x.message.Locate))
	}
	x.located = answer.Records
	for i, u := range x.unplaced {
		if found := answer.Records[i]; found.Followed != nil {
			if err := x.run.device.store.Relocate(u.RecordName, found.Region, found.Followed); err != nil {
				return err
			}
		}
	}
	return nil
}
