package chaos

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/grouplog/grouplog/internal/lab/check"
)

// plantedFault is a bug in the server, the fault to play on it, and the promise that the checker must then name.
type plantedFault struct {
	patch Patch
	fault string
	want  check.Promise
}

var plantedFaults = map[string]plantedFault{
	// Each batch is written after the fsync, so only the next batch's fsync saves it. A full segment is synced, or
	// the node would notice the hole and refuse to start.
	"acknowledging before fsync": {
		Patch{"internal/replication/replica/wal/wal.go", "_, err := s.file.WriteAt(batch, l.offset)",
			"defer func() {\ns.file.WriteAt(batch, at.Offset)\nif l.Rolling() {\ns.file.SyncData()\n}\n}()\nerr := error(nil)"},
		"power-loss-all", check.Saved,
	},
	"no de-duplication": {
		Patch{"internal/data/decide/upload.go", "case stored != nil && stored.Sum == u.sum:\n\t\treturn b.present(u, stored.Receipt, true)", "case stored != nil && stored.Sum == u.sum:\n\t\treturn nil, nil"},
		"kill", check.Once,
	},
	// The server's digest agrees with its log, so only the model can tell.
	"an edit dropped in silence": {
		Patch{"internal/data/decide/edits.go", "rejection == skipped {", "rejection == skipped || e.Op == pb.Edit_ADD && r.Entry.Position%50 == 0 {"},
		"kill", check.Equal,
	},
	// The batch forgets it too. If a later edit built on it, the servers would stop at their own digest, and leave no record to check.
	"a skipped update": {
		Patch{"internal/data/decide/edits.go", "if before.Hash == after.Hash {",
			"if before.Key == after.Key && r.Entry.Position%50 == 0 {\nafter.recordState = *before\n}\nif before.Hash == after.Hash {"},
		"kill", check.Equal,
	},
	"a dependent call applied": {
		Patch{"internal/data/decide/calls.go", "if len(r.blocked) > 0 &&", "if false &&"}, "clock-jump", check.Atomic,
	},
	"a failed call's other edits applied": {
		Patch{"internal/data/decide/calls.go", "r.rollback(start)\n\t\t\terr = r.abort(", "r.settleAll()\nerr = r.abort("}, "clock-jump", check.Equal,
	},
	"a stale delete applied": {
		Patch{"internal/format/record/edit.go", "&& !current.wasSeen(e) {", "&& false {"}, "clock-jump", check.NothingVanishes,
	},
	"a live update withheld": {
		Patch{"internal/server/gateway/livequeue.go", "scratch = d.appendTo(scratch, d.number)", "_ = d"}, "clock-jump", check.Finishes,
	},
	"a skipped barrier": {
		Patch{"internal/server/gateway/lane.go", "return barrier.Wait(ctx, l.shard)", "return nil"},
		"partition", check.Fresh,
	},
	// It is one version ahead of its label, and its sum is right.
	"a mixed-version snapshot": {
		Patch{"internal/data/planner/part.go", "\treturn part, nil\n}\n\nfunc (p *Plan) offer",
			"if g.Version > snapshot.Version {\npart.run.Version++\npart.log = blockLog{}\nreturn p.withLog(part, record.Version(part.run.Version), math.MaxUint64)\n}\nreturn part, nil\n}\n\nfunc (p *Plan) offer"},
		"kill", check.Whole,
	},
	"a cursor ignored": {
		Patch{"internal/data/planner/part.go", "c != nil && !c.Repair", "c != nil && !c.Repair && c.Version%10 != 0"},
		"kill", check.Thrift,
	},
	"a download that disowns an upload": {
		Patch{"internal/data/store/reached.go", "Sequence: watermark.Last,", "Sequence: watermark.Released,"}, "kill", check.Reached,
	},
	"voting from an old disk": {
		Patch{"internal/replication/replica/open.go", "s.unverified = s.unverified || !proven", "_ = proven"},
		"old-disk-election", check.Saved,
	},
}

// Jumps of the clock hold nothing up, so the clients get through much work.
var widePlantedFaults = map[string]plantedFault{
	"a change left out of the feed": {
		Patch{"internal/server/office/changes.go", "if call.Position <= q.After {", "if call.Position <= q.After || call.Position%20 == 0 {"}, "clock-jump", check.Feed,
	},
	// Each request becomes a writer of its own. With no writer at all the nodes would crash, perhaps before any write had been repeated.
	"an idempotency key ignored": {
		Patch{"internal/server/office/upload.go", "u.Writer, u.Sequence = xxhash.Sum64String(key), 1", "u.Writer, u.Sequence = xxhash.Sum64String(rand.Text()), 1"}, "clock-jump", check.Once,
	},
	"a move that leaves its record behind": {
		Patch{"internal/data/decide/moves.go", "if at >= 0 && verdict.Rejection == nil {", "if at >= 0 && verdict.Rejection == nil && m.Position%2 == 0 {"}, "clock-jump", check.Moves,
	},
	"a move that lowers a revision": {
		Patch{"internal/data/decide/revisions.go", "if r.revisions.fresh ||", "if r.revisions.fresh || r.u.step != nil ||"}, "clock-jump", check.Moves,
	},
	"a new record below another shard's delete": {
		Patch{"internal/data/decide/revisions.go", "if r.revisions.fresh ||", "if r.revisions.fresh || r.u.step == nil ||"}, "clock-jump", check.Moves,
	},
	"an id that is never freed": {
		Patch{"internal/server/route/redirects.go", "range u.Unfound() {", "range map[record.Table][]string{} {\n_ = u"}, "clock-jump", check.NothingVanishes,
	},
	"a live record's redirect forgotten": {
		Patch{"internal/server/route/redirects.go", "step.to), !known,", "step.to), !known || to == \"\","}, "clock-jump", check.NothingVanishes,
	},
	"a change without its author": {
		Patch{"internal/server/office/changes.go", "Author: call.Author", "Author: call.Device"}, "clock-jump", check.Feed,
	},
	"a failed write answered as saved": {
		Patch{"internal/server/office/upload.go", "return receipt, receipt.failure()", "return receipt, nil"}, "clock-jump", check.NothingVanishes,
	},
	"a moved record's conflict resolved twice": {
		Patch{"internal/data/decide/claims.go", "return true, b.DropConflict(c.Home, conflictOf(c))", "return true, nil"}, "clock-jump", check.Resolutions,
	},
	"added items without their index": {
		Patch{"internal/server/office/changes.go", " AppendedAt: note.GetAppendedAt(),", ""}, "clock-jump", check.Mirror,
	},
	"a call let past an earlier one": {
		Patch{"internal/data/decide/order.go", "behind && !waits {", "behind && false {"}, "clock-jump", check.Order,
	},
	"a refused call applied twice": {
		// The edits stay listed, and under new ids, since their records would otherwise know them again.
		Patch{
			"internal/data/decide/claims.go", "return true, b.DropRefusedEdits(",
			"if c.Attempt%8 != 0 {\nfor _, i := range c.Edits {\nitem.Refused.Edits[i].Repeats = c.Attempt\n}\nb.Entry.SetRefused(c.Refused, item.Refused)\nreturn true, nil\n}\nreturn true, b.DropRefusedEdits(",
		},
		"clock-jump", check.Review,
	},
	"a revocation ignored": {
		Patch{"internal/control/auth/verifier.go", "policy.checkRevoked(g); err != nil {", "policy.checkRevoked(g); false {"}, "clock-jump", check.Revoked,
	},
}

var strainedPlantedFaults = map[string]plantedFault{
	"a cached reply sent after its table changed": {
		Patch{"internal/server/replycache/cache.go", "(k.etag == checked.etag || ", "(true || "}, "clock-jump", check.Equal,
	},
}

var continuousPlantedFaults = map[string]plantedFault{
	"a gap in the chain": {
		Patch{"internal/server/backup/shipper/increment.go", "span{id, last, index,", "span{id, last + min(last, 1, index-last-1), index,"}, "kill", check.Points,
	},
	// The indexes follow each other, so no restore can notice.
	"entries blanked in the chain": {
		Patch{"internal/replication/replica/readlog.go", "entries[i], _ = splitEntry(", "if e.GetIndex()%4 == 0 {\ncontinue\n}\nentries[i], _ = splitEntry("}, "kill", check.Saved,
	},
}

// plantedForTest is a bug that a test other than the checker must catch in every run, and what that must then say.
type plantedForTest struct {
	patch     Patch
	pkg, test string
	says      []string
}

func forCutOff(patch Patch, says ...string) plantedForTest {
	return plantedForTest{patch, "./internal/lab/check/chaos", "TestANodeThatHasJustBeenCutOffAnswersNoRead", says}
}

func forStories(file, old, replacement, says string) plantedForTest {
	return plantedForTest{Patch{"internal/tablet/device/sqlstore/" + file, old, replacement}, "./internal/lab/stories", "TestScripts", []string{"FAILS " + says}}
}

var plantedForTests = map[string]plantedForTest{
	"a tablet's barrier skipped": forCutOff(plantedFaults["a skipped barrier"].patch,
		"a leader that is cut off has answered a tablet", "a follower that is cut off has answered a tablet"),
	"the office's barrier skipped": forCutOff(Patch{"internal/replication/replica/barrier.go", "range b.reads {", "range b.reads[:0] {"},
		"has answered tables/north/order/records/1", "has answered feed"),
	"a leader that asks no majority": forCutOff(Patch{"internal/replication/replica/barrier.go", "if !g.members.hasQuorum(", "if g.leader != g.id && !g.members.hasQuorum("},
		"a leader that is cut off has answered a tablet", "a leader that is cut off has answered tables/north/order/records/1"),

	"acknowledging before fsync": {
		plantedFaults["acknowledging before fsync"].patch,
		"./internal/replication/replica", "TestEachWriteOutlivesAPowerCutAsItIsAcknowledged", []string{"an acknowledged write is lost"},
	},
	"a backup that holds up no move": {
		Patch{"internal/server/route/movegate.go", "if open == nil {", "if true {"},
		"./internal/server/node", "TestAMoveWaitsForABackupsCut", []string{"into the hold"},
	},

	"an add shown twice":                      forStories("overlay.go", "&& e.applied.Epoch != 0 &&", "&& false &&", "view-pending"),
	"a saved edit hidden before its download": forStories("overlay.go", "e.saved && g.Holds(e.epoch, e.position)", "e.saved", "view-synced"),
	"a dependent call sent":                   forStories("dependents.go", "for _, b := range v.blocked {", "for _, b := range v.blocked[:0] {", "saved"),
}

// A change to a patched line shows without playing anything.
func TestEveryPatchStillApplies(t *testing.T) {
	var patches []Patch
	for _, set := range []map[string]plantedFault{plantedFaults, widePlantedFaults, strainedPlantedFaults, continuousPlantedFaults} {
		for _, planted := range set {
			patches = append(patches, planted.patch)
		}
	}
	for _, planted := range plantedForTests {
		patches = append(patches, planted.patch)
	}
	for _, p := range patches {
		text, err := os.ReadFile(filepath.Join("../../../..", p.File))
		if err != nil || strings.Count(string(text), p.Old) != 1 {
			t.Errorf("%s does not hold %q exactly once (%v)", p.File, p.Old, err)
		}
	}
}
