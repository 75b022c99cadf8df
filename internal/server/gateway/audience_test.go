package gateway

import (
	"slices"
	"testing"

	"github.com/grouplog/grouplog/internal/format/record"
)

func TestReadersThatComeToOneStandpointBecomeOneAudience(t *testing.T) {
	t.Parallel()
	all, table := newAudiences(), record.Table{Region: "r", Type: "order"}
	at := func(version uint64, rest string) standpoint {
		return standpoint{held: holding(appendHeld(nil, 1, version)), rest: rest}
	}
	var readers []*subscription
	for _, from := range []standpoint{at(1, "a"), at(1, "a"), at(2, "a"), at(1, "a"), at(2, "b"), at(3, "c")} {
		readers = append(readers, new(subscription))
		all.join(readers[len(readers)-1], table, from)
	}
	pass := func(next standpoint) (planned int) {
		for _, a := range all.takeDue(func(string) bool { return false }) {
			all.advance(a, &update{next: next}, nil)
			planned++
		}
		all.mergeTwins()
		return planned
	}
	pass(at(3, "b"))
	all.markDue(table)
	if planned := pass(at(4, "b")); planned != 1 || pass(at(5, "b")) != 0 {
		t.Errorf("a change is planned for %d audiences, or more than once", planned)
	}
	if slices.ContainsFunc(readers, func(s *subscription) bool { return s.audience.at != at(4, "b") }) {
		t.Error("a reader has been left behind")
	}
	for _, s := range readers {
		all.leave(s)
	}
	if kept := len(all.byTable) + len(all.byInterest) + len(all.twins); kept > 0 {
		t.Errorf("%d entries outlast their readers", kept)
	}
}
