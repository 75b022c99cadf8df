package decide_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/internal/data/rules"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/longtest"
	"github.com/grouplog/grouplog/proto/pb"
)

func setRule(s *decidetest.Shard, check string) {
	set, err := rules.Compile(rules.Rule{Type: table.Type, Name: "r", Check: check, Message: "no"})
	s.Check(err)
	s.Leader.Rules = func(record.Table) *rules.Set { return set }
}

// listed prints each refused call as its reason and its edits' ids.
func listed(s *decidetest.Shard) (items []string) {
	s.Check(s.Replicas[0].Refused(0, func(_ uint64, r *pb.Refused) error {
		text := r.Reason.Code
		for _, e := range r.Edits {
			text += " " + e.Id
		}
		items = append(items, text)
		return nil
	}))
	return items
}

func TestRulesJudgeEachCallsNetEffect(t *testing.T) {
	s := decidetest.New(t, 2, 32<<20)
	s.Edit(table.Region, edit(pb.Edit_PUT, "a", "1"), large("big", 100_000))
	setRule(s, `new != null && new.n >= 0 || "boss" in claims`)
	down, up := func(id string) *pb.Edit { return edit(pb.Edit_ADD, id, "-2") }, func(id string) *pb.Edit { return edit(pb.Edit_ADD, id, "3") }
	submission := called(t, table.Region,
		call(down("a"), up("a")), call(down("big"), up("big")), call(up("a"), down("big"), down("big")),
		call(create("new", "-1")), call(up("new"), up("a")), call(&pb.Edit{Op: pb.Edit_DELETE, Type: table.Type, Id: "a"}),
		call(requiring(up("a"), "7")))
	got := outcomes(s.Submit(submission)[0])
	if got != "4 aborted, 5 rule, 6 aborted, 7 rule, 8 aborted, 9 aborted, 10 rule, 11 precondition_failed" || values(s, "a", "big", "new") != "a=2 big=1 new=" {
		t.Errorf("got %s, with %s", got, values(s, "a", "big", "new"))
	}
	if got := strings.Join(listed(s), "; "); got != "rule a big big; rule new; rule new a; rule a" {
		t.Errorf("the office sees %s", got)
	}

	// Without calls, each edit is judged.
	if got := outcomes(s.Edit(table.Region, up("big"), down("big"), down("big"), down("big"), up("big"))); got != "3 rule" || value(s, "big") != "3" {
		t.Errorf("got %s, with %s", got, value(s, "big"))
	}
	boss := called(t, table.Region, call(edit(pb.Edit_PUT, "a", "-9")))
	boss.Claims = []byte(`{"boss":true}`)
	if got := outcomes(s.Submit(boss)[0]); got != "" {
		t.Errorf("got %s", got)
	}
	digest(s)
}

func TestTheListOfRefusedEditsIsCappedButKeepsWhatWasHandedIn(t *testing.T) {
	longtest.Only(t)
	s := decidetest.New(t, 1, 32<<20)
	s.Edit(table.Region, edit(pb.Edit_PUT, "a", "0"))
	tablet := newChain(randomWriter)
	saved, unsent := tablet.next(s, edit(pb.Edit_ADD, "a", "1")), tablet.next(s, edit(pb.Edit_ADD, "a", "10"), large("handed-in", 2<<20))
	s.Submit(&pb.Submission{Device: "lost", Upload: saved})
	for _, upload := range []*pb.Upload{saved, unsent, unsent} {
		upload.Surrender = true
		got := outcomes(s.Submit(&pb.Submission{Device: "lost", Upload: upload, Unwritable: upload.Types, Unreadable: upload.Types})[0])
		if upload == saved && got != "" || upload == unsent && got != "0 device_erased, 1 device_erased" {
			t.Errorf("got %q", got)
		}
	}

	setRule(s, "false")
	for device := range 12 {
		for n := range 7 {
			upload, _ := s.Seal(table.Region, large(fmt.Sprint(device, "/", n), 1<<20))
			s.Submit(&pb.Submission{Device: fmt.Sprint(device), Upload: upload})
		}
	}
	// Each device has room for four of its seven, until the list is full.
	got, kept := listed(s), 0
	for _, item := range got {
		if strings.HasPrefix(item, "rule") {
			kept++
		}
	}
	if kept != 31 || fmt.Sprint(got[:3]) != "[device_erased a device_erased handed-in rule 0/0]" || leftOut(s) != 12*7-31 || value(s, "a") != "1" {
		t.Errorf("the list is %q with %d left out, and the sum %s", got, leftOut(s), value(s, "a"))
	}
}

func leftOut(s *decidetest.Shard) (calls int) {
	s.Check(s.Replicas[0].Refused(0, func(_ uint64, r *pb.Refused) error {
		calls += int(r.LeftOut)
		return nil
	}))
	return calls
}

func TestAStrangersCallsThatFindNoRoomAreCounted(t *testing.T) {
	s := decidetest.New(t, 1, 32<<20)
	for upload := range 3 {
		var calls [][]*pb.Edit
		for i := range 100 {
			calls = append(calls, call(large(fmt.Sprint(upload, "/", i), 1000)))
		}
		lost := called(t, fmt.Sprint("region", upload), calls...)
		lost.Upload.Sequence, lost.Unwritable = 1, lost.Upload.Types
		told := 0
		for o := range wire.EachOutcome(s.Submit(lost)[0].Outcomes) {
			if o.Listed {
				told++
			}
		}
		if kept := len(listed(s)) - 1; kept+leftOut(s) != 100*(upload+1) || kept > 32 || upload == 0 && told != kept || upload > 0 && told != 0 {
			t.Fatalf("of %d uploads, %d calls are listed and %d left out; the writer is told of %d", upload+1, kept, leftOut(s), told)
		}
	}
}

func TestALostAccessIsListedOnce(t *testing.T) {
	s, tablet := decidetest.New(t, 1, 32<<20), newChain(randomWriter)
	upload := tablet.next(s, edit(pb.Edit_PUT, "a", "1"), edit(pb.Edit_PUT, "b", "1"))
	lost := &pb.Submission{Device: "ann", Upload: upload, Unwritable: upload.Types}
	s.Submit(lost, lost)
	if got := s.Submit(lost)[0].Error.GetCode(); got != wire.CodeForbidden || fmt.Sprint(listed(s)) != "[forbidden a forbidden b]" {
		t.Errorf("got %s, and the list %q", got, listed(s))
	}
	alone(t, s, func(b *decide.Batch) error { return b.DropRefusedEdits(1, []uint32{0}) })
	if s.Submit(lost); fmt.Sprint(listed(s)) != "[forbidden b]" {
		t.Errorf("a retry after a review leaves the list as %q", listed(s))
	}
}

func TestAListedUploadStaysRefusedUnderAWiderToken(t *testing.T) {
	s, tablet := decidetest.New(t, 1, 32<<20), newChain(randomWriter)
	s.Edit(table.Region, edit(pb.Edit_PUT, "a", "0"))
	upload := tablet.next(s, edit(pb.Edit_ADD, "a", "3"))
	wider := &pb.Submission{Device: "ann", Upload: upload}
	s.Submit(&pb.Submission{Device: "ann", Upload: upload, Unwritable: upload.Types})
	for _, list := range []string{"[forbidden a]", "[]"} {
		if got := s.Submit(wider)[0]; got.Error.GetCode() != wire.CodeForbidden || value(s, "a") != "0" || fmt.Sprint(listed(s)) != list {
			t.Fatalf("the retry got %v, the sum is %s and the list %q", got, value(s, "a"), listed(s))
		}
		if list != "[]" {
			alone(t, s, func(b *decide.Batch) error { return b.DropRefusedEdits(1, []uint32{0}) })
		}
	}
	again := newChain(randomWriter).next(s, edit(pb.Edit_ADD, "a", "4")) // the refused one has not used up its number
	if got := s.Submit(&pb.Submission{Device: "ann", Upload: again})[0]; got.Error != nil || value(s, "a") != "4" {
		t.Errorf("a new call got %v", got)
	}
}
