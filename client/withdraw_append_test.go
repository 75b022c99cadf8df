package client_test

import (
	"strings"
	"testing"

	"github.com/grouplog/grouplog/client"
)

func TestAnAppendOutlivesTheWithdrawalOfTheEditThatBroughtItsFieldBack(t *testing.T) {
	t.Parallel()
	_, a, _ := pair(t, north)
	for _, back := range []client.Edit{client.Append(seventeen, client.Fields{"log": "first"}), client.Patch(seventeen, client.Fields{"log": []string{"first"}})} {
		a.apply(client.Put(seventeen, client.Fields{"log": []string{"old"}})).sync()
		a.apply(client.Patch(seventeen, client.Fields{"log": client.Absent})).apply(back).apply(client.Append(seventeen, client.Fields{"log": "second"}))
		calls, err := a.Unsaved()
		must(t, err)
		must(t, a.Withdraw(calls[1].ID))
		for range 2 {
			if got := a.sees(seventeen); !strings.Contains(got, `"log":["second"]`) {
				t.Errorf("after a withdrawn %s it sees %s", back.Op, got)
			}
			a.sync().wantProblems()
		}
	}
}
