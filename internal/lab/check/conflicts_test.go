package check

import (
	"testing"

	"github.com/grouplog/grouplog/proto/pb"
)

var jobs = table{"north", "job"}

// acknowledge adds a device's next upload to a history.
func acknowledge(h *history, device string, asked content, outcomes ...*pb.Outcome) *upload {
	u := h.sending(uploadID{stream: stream{device: device, region: jobs.region}, sequence: uint64(len(h.uploads) + 1)}, &pb.Upload{}, asked)
	h.answered(u, &pb.Receipt{Position: h.acked[jobs.region] + uint64(max(len(asked.calls), 1)), Outcomes: outcomes})
	return u.upload
}

func putJob(place, status string) *pb.Edit {
	return &pb.Edit{Op: pb.Edit_PUT, Type: jobs.typ, Id: "a", Place: &place, Fields: []*pb.Field{jsonField(statusField, status)}}
}

func replayed(h *history) int {
	acked := make([]*upload, 0, len(h.uploads))
	for _, u := range h.uploads {
		acked = append(acked, u)
	}
	h.replay(acked)
	return h.report.Broken[NothingVanishes] + h.report.Broken[Atomic]
}

// A change of place fails with its call, and a put that merges then moves the record from p.
func TestWhatAFailedCallHadSeenIsNoConflict(t *testing.T) {
	for _, seen := range []string{"p", "q"} {
		for _, told := range []bool{false, true} {
			h := newHistory()
			acknowledge(h, "office", content{edits: []*pb.Edit{putJob("p", "1")}})
			missing := &pb.Edit{Op: pb.Edit_PATCH, Type: jobs.typ, Id: "missing"}
			failed, put := &pb.Edit{Op: pb.Edit_PATCH, Type: jobs.typ, Id: "a", Place: new("r"), SeenPlace: &seen}, putJob("s", "1")
			put.SeenHash = new(uint64)
			outcomes := []*pb.Outcome{{Conflict: &pb.Conflict{Code: "deleted"}}, {Edit: 1, Rejection: &pb.Error{Code: aborted}}}
			if told {
				outcomes = append(outcomes, &pb.Outcome{Edit: 2, Conflict: &pb.Conflict{Code: "overwrote", LostPlace: new("p")}})
			}
			acknowledge(h, "tablet", content{edits: []*pb.Edit{missing, failed, put}, calls: []*pb.Call{{Edits: 2}, {Edits: 1}}}, outcomes...)
			if broken := replayed(h) > 0; broken != (told == (seen == "p")) {
				t.Errorf("it had seen %s, and the receipt has a conflict: %v; the checker finds a breach: %v", seen, told, broken)
			}
		}
	}
}

// A patch fails with its call, and the next one replaces a value that it had not seen itself.
func TestOnlyTheValueThatAFailedCallHadSeenIsNoConflict(t *testing.T) {
	patch := func(status, seen string) *pb.Edit {
		field := jsonField(statusField, status)
		field.Seen = new(value{pb.Field_JSON, seen}.fingerprint())
		return &pb.Edit{Op: pb.Edit_PATCH, Type: jobs.typ, Id: "a", Fields: []*pb.Field{field}}
	}
	for name, c := range map[string]struct {
		seen          string
		must, mustNot bool
	}{
		"it had seen the value": {seen: "1", mustNot: true},
		"it had seen another":   {seen: "0", must: true},
	} {
		for _, told := range []bool{false, true} {
			h := newHistory()
			acknowledge(h, "office", content{edits: []*pb.Edit{putJob("p", "1")}})
			missing := &pb.Edit{Op: pb.Edit_PATCH, Type: jobs.typ, Id: "missing"}
			outcomes := []*pb.Outcome{{Conflict: &pb.Conflict{Code: "deleted"}}, {Edit: 1, Rejection: &pb.Error{Code: aborted}}}
			if told {
				outcomes = append(outcomes, &pb.Outcome{Edit: 2, Conflict: &pb.Conflict{Code: "overwrote", Lost: []*pb.Field{jsonField(statusField, "1")}}})
			}
			acknowledge(h, "tablet", content{edits: []*pb.Edit{missing, patch("2", c.seen), patch("3", "2")}, calls: []*pb.Call{{Edits: 2}, {Edits: 1}}}, outcomes...)
			if broken := replayed(h) > 0; broken != (told && c.mustNot || !told && c.must) {
				t.Errorf("%s, and the receipt has a conflict: %v; the checker finds a breach: %v", name, told, broken)
			}
		}
	}
}
