package sender

import (
	"testing"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// A receipt that the server dropped too early would turn a retry into a refusal.
func TestOnlyReceiptsBelowEveryOpenUploadAreReleased(t *testing.T) {
	var l ledger
	next := func(region string) *pb.Upload {
		upload := &pb.Upload{Region: region}
		l.number(upload, 0)
		return upload
	}
	first, second, third := next("north"), next("north"), next("north")
	for _, step := range []struct {
		settled *pb.Upload
		want    uint64
	}{{second, 0}, {first, 2}, {first, 2}, {third, 3}} {
		l.settle(step.settled)
		if next("north").StoredThrough != step.want {
			t.Errorf("after receipt %d the watermark is not %d", step.settled.Sequence, step.want)
		}
	}
	if other := next("south"); other.Sequence != 1 || other.StoredThrough != 0 {
		t.Errorf("another region starts with %v", other)
	}
}

func TestARestoreMidwayIsAFailure(t *testing.T) {
	var l ledger
	for _, epoch := range []uint64{7, 7} {
		if err := l.checkCluster(&pb.Hello{Epoch: epoch}); err != nil {
			t.Fatal(err)
		}
	}
	if err := l.checkCluster(&pb.Hello{Epoch: 8}); err == nil || wire.RefusalFor(err).Code != wire.CodeEpochChanged {
		t.Errorf("got %v", err)
	}
}
