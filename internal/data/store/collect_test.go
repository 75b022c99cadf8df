package store

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestDeadSegmentsAreCollected(t *testing.T) {
	for name, free := range map[string]func(*testing.T, *Store, *pins) error{
		"while an erasure cannot be done": func(_ *testing.T, s *Store, held *pins) error {
			held.release()
			s.SetLimits(Limits{ErasePeriod: time.Nanosecond})
			s.transfers.Add(1)
			s.freedBytes.Add(1 << 30)
			return nil
		},
		"when a shard leaves": func(_ *testing.T, s *Store, held *pins) error {
			held.release()
			shard, err := s.Shard(2)
			return errors.Join(err, shard.Destroy())
		},
		"once their reader has finished": func(t *testing.T, s *Store, held *pins) error {
			defer held.release()
			s.freedBytes.Add(1 << 30)
			if err := s.collectIfDue(t.Context()); !errors.Is(err, errPinned) {
				t.Errorf("collecting a segment that is being read gave %v", err)
			}
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, err := Open(Options{Dir: "store", FS: vfs.NewMem(), Memory: 16 << 20})
			if err != nil {
				t.Fatal(err)
			}
			defer s.Close() //nolint:errcheck // it is in memory
			var held pins
			if _, err := s.segments.write(chunkStream, []byte("dead"), &held); err != nil {
				t.Fatal(err)
			}
			held[0].size.Store(1 << 30) // the threshold grows with the store
			if err := free(t, s, &held); err != nil {
				t.Fatal(err)
			}
			if err := s.collectIfDue(t.Context()); len(s.segments.all()) > 0 {
				t.Errorf("the segment stays: %v", err)
			}
		})
	}
}

func TestACollectionCopiesASmallShareOfTheStoreAtOnce(t *testing.T) {
	s, err := Open(Options{Dir: "store", FS: vfs.NewMem(), Memory: 16 << 20})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close() //nolint:errcheck // it is in memory
	var held pins
	defer held.release()
	for segments := 1; segments <= 300; segments++ {
		if _, err := s.segments.write(chunkStream, []byte("live"), &held); err != nil {
			t.Fatal(err)
		}
		s.segments.seal()
		if together := s.evacuatedTogether(); together > min(1+segments/16, 16) || segments == 300 && together != 16 {
			t.Fatalf("%d of %d segments are copied before any is removed", together, segments)
		}
	}
}
