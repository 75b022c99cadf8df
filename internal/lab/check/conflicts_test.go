package check

import (
	"testing"
	"time"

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

// The office writes a record at positions 1 and 2, which are its group's versions too. A tablet then deletes it.
func TestAVersion1DeleteMeetsAConflictExactlyIfItsDeviceLackedTheRecord(t *testing.T) {
	for name, c := range map[string]struct {
		cursors       []uint64 // one for each request; 0 for none
		need          span
		trimmed       bool
		must, mustNot bool
	}{
		"it has the record":       {cursors: []uint64{2}, mustNot: true},
		"it has an older one":     {cursors: []uint64{1}, must: true},
		"it names no cursor":      {cursors: []uint64{0}, must: true},
		"it does not need it":     {cursors: []uint64{2}, need: span{"x", "y"}, must: true},
		"either request may hold": {cursors: []uint64{1, 2}},
		"the log may be trimmed":  {cursors: []uint64{2}, trimmed: true},
	} {
		for _, told := range []bool{false, true} {
			h := newHistory()
			acknowledge(h, "office", content{edits: []*pb.Edit{putJob("p", "1")}})
			acknowledge(h, "office", content{edits: []*pb.Edit{putJob("p", "2")}})
			acknowledge(h, "office", content{})
			for version := range uint64(2) {
				h.sightings = append(h.sightings, sighting{groupID: groupID{jobs, 1}, position: version + 1, first: version + 1, digests: []uint64{0}})
			}
			if c.trimmed {
				h.trims = []trim{{before: time.Now()}}
			}
			var outcomes []*pb.Outcome
			if told {
				outcomes = []*pb.Outcome{{Conflict: &pb.Conflict{Code: "overwrote", Lost: []*pb.Field{jsonField(statusField, "2")}, LostPlace: new("p")}}}
			}
			u := acknowledge(h, "tablet", content{edits: []*pb.Edit{{Op: pb.Edit_DELETE, Type: jobs.typ, Id: "a", SeenPlace: new("p")}}, path: syncV1}, outcomes...)
			for _, version := range c.cursors {
				held := &pb.TableRequest{Region: jobs.region, Type: jobs.typ, Needs: []*pb.Range{{Low: []byte(c.need.low), High: []byte(c.need.high)}}}
				if version > 0 {
					held.Cursors = []*pb.Cursor{{Group: 1, Version: version}}
				}
				u.requests = append(u.requests, &pb.SyncRequest{Tables: []*pb.TableRequest{held}})
			}
			if broken := replayed(h) > 0; broken != (told && c.mustNot || !told && c.must) {
				t.Errorf("%s, and the receipt has a conflict: %v; the checker finds a breach: %v", name, told, broken)
			}
		}
	}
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
		seen                 string
		early, must, mustNot bool
	}{
		"it had seen the value":                 {seen: "1", mustNot: true},
		"it had seen another":                   {seen: "0", must: true},
		"an earlier release may forget it":      {seen: "1", early: true},
		"an earlier release must tell of other": {seen: "0", early: true, must: true},
	} {
		for _, told := range []bool{false, true} {
			h := newHistory()
			h.oldNodes = c.early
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
