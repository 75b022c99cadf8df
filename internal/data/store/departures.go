package store

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/grouplog/grouplog/proto/pb"
)

// keptDepartureRows hold copies of records that have left, which have outlasted the history since a replica of their new shard is behind.
const keptDepartureRows, keptVersionRow = "kept-departure/", "kept-departures-version"

// Departures returns the copies of the records that a change has moved away.
func Departures(change *pb.History_Change) (copies []*pb.Arrival, _ error) {
	for _, r := range change.Records {
		if len(r.Departure) == 0 {
			continue
		}
		copies = append(copies, new(pb.Arrival))
		if err := proto.Unmarshal(r.Departure, copies[len(copies)-1]); err != nil {
			return nil, err
		}
	}
	return copies, nil
}

// KeptDeparture is such a copy, or nil for none, under the name of its row.
type KeptDeparture struct {
	Name string
	Copy *pb.Arrival
}

// KeptAs names a copy from the history. It takes the place of an earlier one of its id and source, whose record has come back or ended.
func KeptAs(a *pb.Arrival) KeptDeparture {
	return KeptDeparture{IDHash(fmt.Sprintf("%q %q %q", a.Move.Submission.Upload.Region, a.Move.Type, a.Move.Id)), a}
}

// KeptDeparture returns the copy with a name, or nil.
func (s *Shard) KeptDeparture(name string) (*pb.Arrival, error) {
	a := new(pb.Arrival)
	if found, err := s.Row(keptDepartureRows+name, a); !found {
		return nil, err
	}
	return a, nil
}

// KeptDepartures returns the copies that come after a name, until they have reached a size in bytes.
func (s *Shard) KeptDepartures(after string, size int) (page []KeptDeparture, _ error) {
	err := s.Rows(keptDepartureRows, after, func(name string, value []byte) error {
		if size <= 0 {
			return io.EOF
		}
		a := new(pb.Arrival)
		page, size = append(page, KeptDeparture{name, a}), size-len(value)
		return proto.Unmarshal(value, a)
	})
	return page, err
}

// KeptDeparturesVersion returns what KeepDepartures was last given, or 0.
func (s *Shard) KeptDeparturesVersion() (uint64, error) {
	var version wrapperspb.UInt64Value
	_, err := s.Row(keptVersionRow, &version)
	return version.Value, err
}

// KeepDepartures stores some copies by name, and drops the nil ones.
func (e *Entry) KeepDepartures(version uint64, changes map[string]*pb.Arrival) {
	e.SetRow(keptVersionRow, wrapperspb.UInt64(version))
	for _, name := range slices.Sorted(maps.Keys(changes)) {
		if changes[name] == nil {
			e.DeleteRow(keptDepartureRows + name)
		} else {
			e.SetRow(keptDepartureRows+name, changes[name])
		}
	}
}
