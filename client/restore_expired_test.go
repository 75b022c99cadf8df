package client_test

import (
	"strings"
	"testing"
	"time"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
)

func TestEditsThatNeitherTheBackupNorTheStoreHasAreAProblem(t *testing.T) {
	t.Parallel()
	site, ana, _ := pair(t, north, south)
	at := func(site *devicetest.Site) *app {
		config := only(site, "ana")
		config.Retain = time.Nanosecond
		ana = ana.as(config).sync()
		return ana
	}
	at(site).apply(client.Put(order("south", "held"), client.Fields{})).sync()
	without := site.BackUp()
	ana.apply(addHours(5)).sync().apply(addHours(1)).sync()
	with := site.BackUp()

	// Later uploads release the receipt, and a backup of that epoch still holds the edits.
	site = with()
	at(site).apply(addHours(1)).sync().apply(addHours(1)).sync().wantProblems()
	at(site.BackUp()()).wantProblems()

	// The store misses the epoch that loses them.
	site = without().BackUp()()
	problem := at(site).sync().wantProblems("rejected lost_by_restore null null")[0]
	if !strings.Contains(problem.Message, "ana in north") {
		t.Errorf("it says %q", problem.Message)
	}
	must(t, ana.Resolve(problem.ID))
	ana.apply(addHours(1)).sync().wantProblems()
	ana.want(seventeen, `synced p {"hours":1,"status":"open"}`)
}
