package decide_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestAFailedCallIsSentOnOrListedAndNeverBoth(t *testing.T) {
	patch := func(id string) *pb.Edit { return edit(pb.Edit_PATCH, id, "2") }
	move := func(to string) *pb.Edit { return &pb.Edit{Op: pb.Edit_MOVE, Type: table.Type, Id: "gone", MovedTo: to} }
	secret := &pb.Edit{Type: "secret", Id: "secret"}
	for name, c := range map[string]struct {
		calls [][]*pb.Edit
		token func(*pb.Submission)
		want  string
	}{
		"all in one region":  {calls: [][]*pb.Edit{call(patch("gone"), patch("too"))}},
		"in two regions":     {calls: [][]*pb.Edit{call(patch("gone"), patch("east"))}, want: "moved gone east"},
		"one has stayed":     {calls: [][]*pb.Edit{call(patch("here"), patch("gone")), call(patch("gone"))}, want: "moved here gone"},
		"a move to there":    {calls: [][]*pb.Edit{call(move("south"))}},
		"a move elsewhere":   {calls: [][]*pb.Edit{call(move("east"))}, want: "moved gone"},
		"its dependents":     {calls: [][]*pb.Edit{call(patch("gone"), create("new", "1")), call(patch("new"), patch("here"))}, want: "moved gone new; moved new here"},
		"beside a conflict":  {calls: [][]*pb.Edit{call(patch("never"), create("new", "1")), call(patch("new"))}, want: "aborted new; aborted new"},
		"only a conflict":    {calls: [][]*pb.Edit{call(patch("never"))}},
		"a failed condition": {calls: [][]*pb.Edit{call(requiring(patch("here"), "7"), create("new", "1")), call(patch("new"))}},
		"no writing there": {
			[][]*pb.Edit{call(patch("gone"))}, func(s *pb.Submission) { s.WriteScopes = []string{"north/*"} }, "moved gone",
		},
		"no reading there": {
			[][]*pb.Edit{call(patch("too")), call(requiring(patch("gone"), "1"))}, func(s *pb.Submission) { s.ReadScopes = []string{"north/*"} }, "moved gone",
		},
		"no reading here": {
			[][]*pb.Edit{call(patch("gone"))}, func(s *pb.Submission) { s.Unreadable = s.Upload.Types }, "moved gone",
		},
		"a forbidden edit": {
			[][]*pb.Edit{call(patch("gone"), secret)}, func(s *pb.Submission) { s.Unwritable = []string{"secret"} }, "forbidden gone secret",
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := decidetest.New(t, 1, 32<<20)
			s.Edit(table.Region, edit(pb.Edit_PUT, "here", "1"))
			for id, region := range map[string]string{"gone": "south", "too": "south", "east": "east"} {
				redirect(t, s, id, region)
			}
			submission := called(t, table.Region, c.calls...)
			submission.Upload.Sequence = 1
			if c.token != nil {
				c.token(submission)
			}
			s.Submit(submission)
			told := 0
			for o := range wire.EachOutcome(s.Submit(submission)[0].Outcomes) { // a retry is told the same
				if o.Listed {
					told++
				}
				if o.Conflict.GetCode() == "moved" && o.Listed != (o.Conflict.Id != "") {
					t.Errorf("a tablet of 0.4.0 goes by the id of %v", o)
				}
			}
			items := listed(s)
			if got := strings.Join(items, "; "); got != c.want || told != len(strings.Fields(got))-len(items) || value(s, "here") != "1" {
				t.Errorf("the list is %q, and the writer is told of %d edits", got, told)
			}
		})
	}
}

func TestListedCallsTakeSeveralEntriesIfTheyAreLarge(t *testing.T) {
	s := decidetest.New(t, 1, 64<<20)
	redirect(t, s, "gone", "south")
	calls, entries := slices.Repeat([][]*pb.Edit{call(edit(pb.Edit_PATCH, "gone", "1"), large("new", 3<<20))}, 5), countEntries(s)
	if s.Commit(called(t, table.Region, calls...)); len(listed(s)) != 5 || entries() < 2 {
		t.Errorf("%d calls are listed, in %d entries", len(listed(s)), entries())
	}
}

func TestACallThatIsHandedInIsListedAndNotApplied(t *testing.T) {
	s := decidetest.New(t, 1, 32<<20)
	upload, _, err := wire.SealUpload(table.Region, 0, []*pb.Edit{create("a", "1"), create("b", "1"), create("c", "1")}, &pb.Call{Edits: 2, HandedIn: true}, &pb.Call{Edits: 1})
	s.Check(err)
	got := outcomes(s.Submit(&pb.Submission{Device: "tablet", Upload: upload})[0])
	if list := strings.Join(listed(s), "; "); got != "0 aborted, 1 aborted" || list != "aborted a b" || values(s, "a", "b", "c") != "a= b= c=1" {
		t.Errorf("got %s, with %s and the list %q", got, values(s, "a", "b", "c"), list)
	}
}
