package client_test

import (
	"testing"

	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
)

const (
	refusedAdd = `rejected forbidden {"hours":5} null`
	heldAdd    = `parked sequence_reused {"hours":5} null`
)

// refusal is a site that has been restored from Monday, and has refused Ana's add of 5 to 10 hours. Tuesday's backup holds the add.
type refusal struct {
	site            *devicetest.Site
	monday, tuesday func() *devicetest.Site
	ana             *app
}

func refusedAfterRestore(t *testing.T) refusal {
	site := siteWithHours(t)
	r := refusal{monday: site.BackUp()}
	r.ana = newApp(t, configFor(site, "ana"), north).sync().apply(addHours(5)).sync()
	r.tuesday = site.BackUp()
	r.site = r.monday()
	r.ana = r.ana.as(only(r.site, "ana", "south/*"))
	// Without needs the store is not purged, and keeps the add's values.
	must(t, r.ana.SetNeeds())
	r.ana.sync().wantProblems(refusedAdd)
	must(t, r.ana.SetNeeds(north))
	return r
}

func TestRefusedEditIsParkedIfTheNextBackupHoldsIt(t *testing.T) {
	t.Parallel()
	for _, user := range []string{"ana", "ben"} {
		t.Run(user, func(t *testing.T) {
			t.Parallel()
			r := refusedAfterRestore(t)
			site := r.tuesday()
			r.ana.returnsTo(site, user).wantProblems(heldAdd)
			wantHours(t, site, "15")
		})
	}
}

func TestRefusedEditStaysRejectedInEveryBackupThatLacksIt(t *testing.T) {
	t.Parallel()
	r := refusedAfterRestore(t)
	ana := r.ana.returnsTo(r.site, "ana").apply(addHours(1)).sync().apply(addHours(1)).sync()
	wednesday := r.site.BackUp()
	for _, restore := range []func() *devicetest.Site{wednesday, r.monday, wednesday} {
		site := restore()
		ana = ana.as(only(site, "ana")).sync()
		ana.wantProblems(refusedAdd)
		wantHours(t, site, "12")
	}
	site := r.tuesday()
	ana.as(only(site, "ana")).apply(addHours(1)).sync().wantProblems(heldAdd)
	wantHours(t, site, "18")
}

func TestRetryOfARefusedAddCountsOnceInEveryBackup(t *testing.T) {
	t.Parallel()
	for _, user := range []string{"ana", "ben"} {
		t.Run(user, func(t *testing.T) {
			t.Parallel()
			r := refusedAfterRestore(t)
			tablet := r.ana.returnsTo(r.site, user)
			must(t, tablet.Resolve(tablet.wantProblems(refusedAdd)[0].ID, addHours(5)))
			tablet.sync()
			wantHours(t, r.site, "15")
			for _, restore := range []func() *devicetest.Site{r.tuesday, r.site.BackUp(), r.monday, r.tuesday} {
				site := restore()
				tablet = tablet.as(only(site, user)).sync()
				tablet.want(seventeen, `synced p {"hours":15}`)
				wantHours(t, site, "15")
			}
		})
	}
}

// The add has left its upload to follow its record, so the refusal of that upload is not the add's.
func TestRefusalOfAVacatedUploadDoublesNothingInTheNextBackup(t *testing.T) {
	t.Parallel()
	ana, monday, tuesday := unansweredAdd(t)
	ana = ana.returnsTo(monday(), "ana")
	must(t, ana.SetNeeds(south))
	ana = ana.as(only(monday(), "ana", "south/*")).sync()
	ana.want(inTheSouth, `synced p {"hours":15}`)

	ana.returnsTo(tuesday(), "ana").want(inTheSouth, `synced p {"hours":15}`)
}
