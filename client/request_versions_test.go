package client_test

import (
	"testing"

	"github.com/grouplog/grouplog/client"
)

func TestAnUnchangedRetryKeepsTheVersionOfTheAppThatMadeIt(t *testing.T) {
	j, a := newJudge(t)
	upgrade := func(version string) {
		config := j.user("ana")
		config.AppVersion = version
		a = a.as(config)
	}
	refuse := func(want string) {
		t.Helper()
		a.sync()
		all := j.requests()
		last := all[len(all)-1]
		if last.Fields.AppVersion != want {
			t.Errorf("%s came as version %q, not %q", last.Fields.Edits, last.Fields.AppVersion, want)
		}
		j.decide(last, "rule")
		a.sync()
	}
	street, address := client.Patch(seventeen, client.Fields{"street": "Elm"}), client.Patch(seventeen, client.Fields{"address": "Elm"})
	upgrade("1")
	a.apply(street, addHours(2))
	refuse("1")
	upgrade("2")
	for range 2 {
		a.retryAll(street, addHours(2))
		refuse("1")
	}
	a.retryAll(address, addHours(2))
	refuse("2")

	upgrade("3")
	a.apply(addHours(4))
	refuse("3")
	p := a.problems()
	if err := a.ResolveAll([]int64{p[0].ID, p[1].ID, p[2].ID}, address, addHours(2), addHours(4)); client.Code(err) != "invalid_edit" || len(a.problems()) != 3 {
		t.Errorf("a retry of two versions' edits gave %v", err)
	}
}
