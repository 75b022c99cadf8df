package files

import (
	"errors"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestAPassingReadErrorDeletesNothing(t *testing.T) {
	var failing atomic.Bool
	d, err := diskOn(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing.Load() && op.Kind == errorfs.OpFileRead {
			return syscall.EIO
		}
		return nil
	})))
	must(t, err)
	p, content := sample()
	must(t, resume(t, d, p, content, func(int64) {}))
	has := func(verify bool) bool {
		reply, err := (&Service{disk: d}).check(t.Context(), &pb.FileCheck{Hashes: []string{p.Hash}, Verify: verify})
		must(t, err)
		return reply.Flags[0]
	}
	failing.Store(true)
	if has(true) || has(false) {
		t.Error("a copy that cannot be read counts, so nothing would replace it")
	}
	if reply, err := (&Service{disk: d}).check(t.Context(), &pb.FileCheck{Hashes: []string{p.Hash}}); err != nil || !reply.Unreadable[0] {
		t.Errorf("the node does not tell of its copy, so it could be removed with the last one: %v", err)
	}
	failing.Store(false)
	if !has(false) {
		t.Error("the copy is gone, although the disk has recovered")
	}
}

// smallDisk has a reserve of 100 bytes.
func smallDisk(t *testing.T, free *uint64) *disk {
	d, err := openDisk(vfs.NewMem(), "/files", func() cluster.Disk { return cluster.Disk{Free: *free, Total: 1 << 20, Reserve: 100} })
	must(t, err)
	return d
}

func part(uploader string, size int64) *pb.FilePart {
	p, _ := sample()
	return &pb.FilePart{Hash: p.Hash, Size: size, Uploader: uploader}
}

func TestUploadsUnderWayHoldTheirRoom(t *testing.T) {
	free := uint64(1200)
	d := smallDisk(t, &free)
	first, err := d.appendTo(part("ana", 600), 0)
	must(t, err)
	if _, err := d.appendTo(part("ben", 600), 0); !errors.Is(err, errNoRoom) {
		t.Fatalf("a second upload that fits only alone: %v", err)
	}
	small := part("cy", 300)
	if _, err := d.appendTo(small, 0); !errors.Is(err, errNoRoom) {
		t.Fatalf("an upload that would leave no room for other nodes' copies: %v", err)
	}
	small.Source = 2
	copied, err := d.appendTo(small, 0)
	must(t, err)
	must(t, copied.Close())
	_, err = first.Write(make([]byte, 100))
	must(t, errors.Join(err, first.Close()))
	free -= 100
	if _, err := d.appendTo(part("ben", 600), 0); !errors.Is(err, errNoRoom) {
		t.Fatalf("between two requests of the first: %v", err)
	}
	free = 149 // records have taken the room
	first, err = d.appendTo(part("ana", 600), 100)
	must(t, err)
	if _, err := first.Write(make([]byte, 1)); !errors.Is(err, errNoRoom) {
		t.Errorf("a write near the reserve: %v", err)
	}
}

func TestASizeThatIsOnlyClaimedHoldsNoRoomAfterItsRequest(t *testing.T) {
	free := uint64(1200)
	d := smallDisk(t, &free)
	for _, uploader := range []string{"ana", "ben"} {
		to, err := d.appendTo(part(uploader, 900), 0)
		must(t, err)
		_, err = to.Write([]byte{1})
		must(t, errors.Join(err, to.Close()))
	}
}

func TestIdleUploadsGiveWayOnlyIfThatHelps(t *testing.T) {
	free := uint64(1200)
	d, idle := smallDisk(t, &free), part("ana", 600)
	to, err := d.appendTo(idle, 0)
	must(t, err)
	_, err = to.Write(make([]byte, 500))
	must(t, errors.Join(err, to.Close()))
	free -= 500
	to.held.left = to.held.left.Add(-2 * idleAfter)
	for _, step := range []struct{ size, left int64 }{{5000, 500}, {900, 0}} {
		if _, err := d.appendTo(part("ben", step.size), 0); !errors.Is(err, errNoRoom) {
			t.Fatal(err)
		}
		must(t, d.makeRoom(time.Now().Add(time.Hour)))
		if left := d.received(idle); left != step.left {
			t.Errorf("after a file of %d bytes was refused, the idle upload has %d", step.size, left)
		}
	}
}
