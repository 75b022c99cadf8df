package connector

import (
	"testing"

	"github.com/grouplog/grouplog/internal/lab/localcluster"
)

func TestARehearsalTakesOnlyACopyOfTheDatabase(t *testing.T) {
	s := newSite(t, utilitySchema+someOrders, utilityMapping).init()
	b, r := s.backUpCluster(), s.run()
	drill := &site{t: t, db: s.db, config: s.config, cluster: localcluster.ForTest(t, localcluster.Options{Nodes: 1, Backup: b, Rehearsal: true})}
	drill.addresses = drill.cluster.Addrs()
	_, err := drill.connector().Resync(t.Context(), drill.cluster.Admin())
	wantError(t, err, "is a rehearsal")
	wantError(t, drill.tryInit(), "is a rehearsal")
	wantError(t, drill.connector().Remove(t.Context(), drill.cluster.Admin()), "is a rehearsal")
	s.sql("UPDATE work_order SET crew = 'z'")
	s.wantUtility()

	r.stop()
	s.dropSlot() // as in a copy
	for range 2 {
		drill.resync()
		drill.wantLines(drill.records(), drill.texts(utilityRecords))
	}
}
