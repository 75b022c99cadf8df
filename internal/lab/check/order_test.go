package check

import (
	"testing"

	"github.com/grouplog/grouplog/proto/pb"
)

// Upload 1 has the sum 1. Copies of its store send the same upload 2, each after an upload 1 of its own.
func TestAnUploadMustFollowAPredecessorThatItNamedInTime(t *testing.T) {
	for name, c := range map[string]struct {
		before, after []uint64 // the sums that it names before and after its receipt
		broken        int
	}{
		"the right one":                 {[]uint64{1}, nil, 0},
		"the right one, then another":   {[]uint64{1, 7}, []uint64{8}, 0},
		"another":                       {[]uint64{7}, nil, 1},
		"the right one, but only later": {[]uint64{7}, []uint64{1}, 1},
	} {
		h := newHistory()
		send := func(sequence, sumBefore uint64) attempt {
			frame := &pb.Upload{After: &pb.Upload_Predecessor{Sequence: sequence - 1, Sum: sumBefore}}
			return h.sending(uploadID{sequence: sequence, sum: sequence}, frame, content{})
		}
		h.answered(send(1, 0), &pb.Receipt{Position: 1})
		var second attempt
		for _, sum := range c.before {
			second = send(2, sum)
		}
		h.answered(second, &pb.Receipt{Position: 2})
		for _, sum := range c.after {
			send(2, sum)
		}
		h.verify(nil)
		if got := h.report.Broken[Order]; got != c.broken {
			t.Errorf("%s: %d violations of order", name, got)
		}
	}
}
