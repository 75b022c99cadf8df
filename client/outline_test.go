package client_test

import (
	"strings"
	"testing"

	"github.com/grouplog/grouplog/client"
)

func TestNoConflictBehindAnAppendToALongListThatFailsAfterARestore(t *testing.T) {
	t.Parallel()
	for name, last := range map[string]client.Edit{"patch": client.Patch(seventeen, client.Fields{"log": client.Absent}), "delete": client.Delete(seventeen)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site, ana, ben := pair(t, north)
			other := order("north", 18)
			ben.apply(client.Put(other, client.Fields{}), client.Append(seventeen, client.Fields{"log": strings.Repeat("x", 5000)})).sync()
			restore := site.BackUp()
			note := func(text string) client.Edit { return client.Append(seventeen, client.Fields{"log": text}) }
			ana.sync().apply(note("first"), note("second"), client.Add(other, client.Fields{"n": 1})).apply(note("third")).applyAsShown(last).sync()

			restored := restore()
			as := func(user string) client.Config {
				config := configFor(restored, user)
				config.Dial = restored.Dial
				return config
			}
			ben.as(as("ben")).sync().apply(client.Delete(other)).sync()
			ana.as(as("ana")).sync().wantProblems(`rejected aborted {"log":"first"} null`, `rejected aborted {"log":"second"} null`, `conflict deleted {"n":1} {"n":1}`)
		})
	}
}
