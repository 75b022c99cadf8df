package client_test

import (
	"testing"

	"github.com/grouplog/grouplog/client"
)

// Release 0.3.0 made the fixture. Ana's add of 5 to 10 hours has no receipt, and is in the copy that Ben has since downloaded.
// Ben has then added 100, changed the status, a note and the place, and appended a step.
func TestWithdrawalAfterAnUpgradeShowsWhileAnAddIsInDoubt(t *testing.T) {
	t.Parallel()
	a := reopen(t, unpack(t, "testdata/format-2-doubt.db.gz"), client.Config{User: "ben"})
	a.want(seventeen, `pending q {"hours":115,"note":"x","status":"done","steps":["a","b"]}`)
	for _, want := range []string{
		`pending q {"hours":15,"note":"x","status":"done","steps":["a","b"]}`,
		`pending p {"hours":15,"status":"open","steps":["a","b"]}`,
		`pending p {"hours":15,"status":"open","steps":["a"]}`,
	} {
		calls, err := a.Unsaved()
		must(t, err)
		must(t, a.Withdraw(calls[1].ID))
		a.want(seventeen, want)
	}
}
