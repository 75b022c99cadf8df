package connector

import (
	"context"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/grouplog/grouplog/internal/server/office"
	"github.com/grouplog/grouplog/proto/pb"
)

// A term shuts earlier ones out of a region by writing there. A restored database does not know where they had batches in flight.
// So the witnesses are told each region, along with the number of the first batch that goes there.

// regionEdits returns those for the regions that are new to the term.
func (o *outlet) regionEdits(edits []edit) (puts []*pb.Edit) {
	for _, e := range edits {
		if !o.announced[e.region] {
			o.announced[e.region] = true
			puts = append(puts, &pb.Edit{
				Op: pb.Edit_PUT, Type: witnessType, Id: fmt.Sprintf("region %x", xxhash.Sum64String(e.region)),
				Fields: []*pb.Field{{Name: regionField, Kind: pb.Field_BYTES, Value: []byte(e.region)}},
			})
		}
	}
	return puts
}

const regionField = "region"

// fence shuts earlier terms out of every region that the witnesses know. No batch may be in flight.
func (s *session) fence(ctx context.Context) error {
	o := s.outlet
	witnesses, err := s.office.Tables(ctx, office.Filter{Type: witnessType})
	if err != nil {
		return err
	}
	for _, witness := range slices.DeleteFunc(witnesses, isTurnTable) {
		err := s.eachPage(ctx, witness, func(records []office.Record) error {
			answered, sent := make(chan struct{}, len(records)), 0
			for _, r := range records {
				region := string(r.Bytes[regionField])
				if region == "" || o.opened[region] {
					continue
				}
				o.opened[region], sent = true, sent+1
				if err := o.rows.Send(region, nil, func(*pb.Receipt) error { answered <- struct{}{}; return nil }); err != nil {
					return err
				}
			}
			return o.await(answered, sent)
		})
		if err != nil {
			return err
		}
	}
	return nil
}
