package client_test

import (
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestAWithdrawnCallThatAnotherCopyHasSavedIsParked(t *testing.T) {
	t.Parallel()
	for _, sent := range []bool{true, false} {
		site := siteWithHours(t)
		original := newApp(t, configFor(site, "ana"), north).sync().apply(addHours(8))
		restored := original.clone(configFor(site, "ana"))
		if sent {
			original.as(configFor(site, "ana")).sync()
		}
		restored.withdrawFirst().apply(addHours(6)).sync()
		if sent {
			restored.wantProblems(`parked sequence_reused {"hours":8} null`)
		} else {
			restored.wantProblems()
			wantHours(t, site, "16")
		}
	}
}

func TestAnAttachBehindADeleteThatARestoreUndoesBecomesAProblem(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	restore := site.BackUp()
	officeSetsHours(site, "11")
	ana := newApp(t, configFor(site, "ana"), north).sync()
	finish := ana.beginAttach("pole")
	ana.apply(client.Delete(seventeen)).sync()
	must(t, finish())
	problems := ana.sync().returnsTo(restore(), "ana").problems()
	if len(problems) != 2 || problems[0].Edit.Fields["photo"] == nil || problems[1].Code != "outcome_unknown" || problems[0].Call == problems[1].Call {
		t.Errorf("the problems are %+v", problems)
	}
}

func TestTheRetryOfARemovedAddThatABackupHoldsCountsOnce(t *testing.T) {
	t.Parallel()
	for _, retriesFirst := range []bool{true, false} {
		site := devicetest.NewSite(t, 1)
		site.Write("north", devicetest.Edit(pb.Edit_PUT, "order", "17", "p"))
		older := site.BackUp()
		officeSetsHours(site, "10")
		ana := newApp(t, configFor(site, "ana"), north).sync().apply(addHours(5)).sync()
		newer := site.BackUp()
		site = older()
		ana = ana.returnsTo(site, "ana")
		removed := ana.wantProblems(`conflict removed {"hours":5} {"hours":5}`)[0]
		if retriesFirst {
			must(t, ana.Resolve(removed.ID, addHours(5)))
			ana.sync().want(seventeen, `synced p {"hours":5}`)
		}
		site = newer()
		ana = ana.returnsTo(site, "ana")
		if !retriesFirst {
			must(t, ana.Resolve(removed.ID, addHours(5)))
		}
		ana.sync().wantProblems(`parked sequence_reused {"hours":5} null`)
		wantHours(t, site, "15")
	}
}
