package files_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/server/office"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestACopyCountsWhateverTheOrderOfItsWrites(t *testing.T) {
	t.Parallel()
	s := newSite(t, localcluster.Options{Nodes: 1})
	ana, clerk, sam, eve := s.user("ana", "north/*"), s.user("clerk", "north/*", "south/*"), s.user("sam", "south/*", "west/*"), s.user("eve", "east/*")
	for _, order := range []string{"uocs", "scou", "csuo", "usco", "ousc", "socu"} {
		p := newPhoto(10)
		eve.name("east", order, p)
		for _, step := range order {
			map[rune]func(){
				'u': func() { ana.upload(p) },
				'o': func() { ana.name("north", order, p) },
				'c': func() { clerk.name("south", order, p) },
				's': func() { sam.name("west", order, p) }, // a copy of the copy
			}[step]()
		}
		sam.wants("", "west", order, p)
		sam.wants("", "south", order, p)
		eve.wants(wire.CodeNotUploaded, "east", order, p)
	}
}

func TestACopyThatCameFirstKeepsItsFileThoughNobodyReadsIt(t *testing.T) {
	t.Parallel()
	s := newSite(t, localcluster.Options{Nodes: 1})
	ana, clerk, p := s.user("ana", "north/*"), s.user("clerk"), newPhoto(10)
	passGrace := func() {
		witness := newPhoto(10)
		for xxhash.Sum64String(witness.Hash)%2 != xxhash.Sum64String(p.Hash)%2 { // in the same shard
			witness = newPhoto(10)
		}
		ana.upload(witness)
		s.Eventually("a file that nothing names is gone", func() bool { return s.holders(witness) == nil })
	}
	clerk.name("south", "copy", p)
	ana.name("north", "original", p)
	ana.upload(p)
	s.set(shortGrace)
	passGrace()
	ana.call(http.MethodDelete, "north", "original", nil)
	passGrace()
	passGrace()
	clerk.wants("", "south", "copy", p)
}

func TestSavingOrMovingAPlantedHashDoesNotUnlockIt(t *testing.T) {
	t.Parallel()
	s := newSite(t, localcluster.Options{Nodes: 1})
	ana, clerk, eve, p := s.user("ana"), s.user("clerk"), s.user("eve", "east/*", "west/*"), newPhoto(100_000)
	ana.name("north", "1", p)
	ana.upload(p)
	time.Sleep(2 * time.Millisecond) // the times are kept in milliseconds
	for _, id := range []string{"1", "moved"} {
		eve.name("east", id, p)
		clerk.name("east", id, p)
		ana.name("east", id, p)
		eve.wants(wire.CodeNotUploaded, "east", id, p)
	}
	move := office.Call{Method: http.MethodPost, Path: []string{"tables", "east", "orders", "records", "moved", "move"}, Body: map[string]string{"to": "west"}}
	must(t, ana.client().Do(s.Ctx, move, new(any)))
	eve.wants(wire.CodeNotUploaded, "west", "moved", p)
	ana.upload(p) // as attaching it does; it is only acknowledged again, which must renew its time
	eve.wants("", "east", "1", p)
}

func TestAFileCanBeCopiedFromAConflictThatHasBeenResolved(t *testing.T) {
	t.Parallel()
	s := newSite(t, localcluster.Options{Nodes: 1})
	ana, clerk, p := s.user("ana"), s.user("clerk"), newPhoto(10)
	ana.name("north", "1", p)
	ana.upload(p)
	overwrite := devicetest.Edit(pb.Edit_PATCH, "orders", "1", "", "photos", "[]")
	overwrite.Fields[0].Seen = new(xxhash.Sum64String("null"))
	conflict := s.Write("north", overwrite).Outcomes[0].Conflict
	time.Sleep(2 * time.Millisecond) // so the clerk comes after the record has lost it
	clerk.wants("", "north", "1", p)
	resolve := office.Call{Method: http.MethodPost, Path: []string{"conflicts", "north", conflict.Id, "resolve"}, Body: map[string]string{"keep": office.KeepCurrent}}
	must(t, clerk.client().Do(s.Ctx, resolve, new(any)))
	clerk.name("north", "2", p)
	clerk.wants("", "north", "2", p)
}

func TestAFileThatIsAttachedAgainMovesWithItsRecordBeforeItsUpload(t *testing.T) {
	t.Parallel()
	s := newSite(t, localcluster.Options{Nodes: 1})
	ana, ben, clerk, p := s.user("ana"), s.user("ben"), s.user("clerk"), newPhoto(10)
	ana.name("north", "1", p) // and never uploads it
	ben.name("north", "1", p)
	for _, way := range [][2]string{{"north", "south"}, {"south", "west"}} {
		move := office.Call{Method: http.MethodPost, Path: []string{"tables", way[0], "orders", "records", "1", "move"}, Body: map[string]string{"to": way[1]}}
		must(t, clerk.client().Do(s.Ctx, move, new(any)))
	}
	ben.upload(p)
	clerk.wants("", "west", "1", p)
}
