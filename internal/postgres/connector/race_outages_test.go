package connector

import (
	"context"
	"slices"
	"strings"
	"testing"
)

func TestBothSidesRaceUnderSilenceAndInterruptions(t *testing.T) {
	raceUnder(t, (*race).interruptions)
}

func TestASharedTabletsPutsRaceUnderEveryFault(t *testing.T) {
	raceUnder(t, func(r *race) []fault {
		r.shared = r.sharedTablet()
		return r.everyFault()
	})
}

func TestRequestsOnOneConnectionRaceUnderEveryFault(t *testing.T) {
	raceUnder(t, func(r *race) []fault {
		r.shared = r.onOneConnection().sharedTablet()
		return r.everyFault()
	})
}

func (r *race) everyFault() []fault {
	all := slices.Concat(r.faults(), r.interruptions(), []fault{
		{"fail over", func() {
			r.db.FailOver(r.db.Standby())
			r.resyncAfterStop()
		}},
		{"fail over to a standby that is behind", func() {
			standby := r.db.Standby()
			r.awaitProgress()
			standby.Stop()
			r.awaitProgress()
			r.pause()
			r.db.FailOver(standby)
			r.resyncAfterStop()
		}},
	})
	slices.SortStableFunc(all, func(a, b fault) int { return strings.Compare(a.name, b.name) })
	return slices.CompactFunc(all, func(a, b fault) bool { return a.name == b.name })
}

func (r *race) interruptions() []fault {
	link := r.cableToDatabase()
	return []fault{
		{"silence the connections to PostgreSQL", func() {
			r.awaitProgress()
			link.cuts.Add(1)
		}},
		{"lose the last commits and the slot, as in a failover, and interrupt the resync", func() {
			r.snapshotDatabase()
			r.awaitProgress()
			r.pause()
			for _, p := range r.connectors {
				p.kill()
			}
			r.restoreDatabase()
			r.dropSlot()
			term := r.texts("SELECT term FROM grouplog.progress")[0]
			ctx, interrupt := context.WithCancel(r.t.Context())
			c, ended := r.connector(), make(chan struct{})
			go func() {
				defer close(ended)
				_, _ = c.Resync(ctx, r.cluster.Admin()) // it may end before it is interrupted
			}()
			r.awaitSQL("SELECT term > " + term + " FROM grouplog.progress")
			interrupt()
			<-ended
			r.connectors = [2]*process{r.spawn(), r.spawn()}
		}},
	}
}
