package office

import (
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
)

func TestASearchByWriterLeavesOutNoConflictOfTheirs(t *testing.T) {
	t.Parallel()
	b, all := newBed(t, localcluster.Options{Nodes: 1, Shards: 2}), []string{auth.Everything}
	ana, ben := b.user(t, "Ana", all, all), b.user(t, "ben", all, all)
	want := func(writer, id string, found, unsure bool) {
		t.Helper()
		query := "?writer=" + writer + "&record=" + id
		list, count := get[Conflicts](ben, "GET /v1/conflicts"+query, "").Conflicts, get[ConflictCount](ben, "GET /v1/conflicts/count"+query, "").Count
		if count != len(list) || found != (count == 1) || found && list[0].LoserUnknown != unsure {
			t.Errorf("%s: counts %d, and lists %+v", query, count, list)
		}
	}
	const overwrite = `{"fields":{"n":2},"seen":{"absent":["n"]}}`
	for _, id := range []string{"stays", "moves"} {
		ana.ok("PUT"+recordAt("a", id), `{"fields":{"n":1}}`)
	}
	ben.ok("PATCH"+recordAt("a", "stays"), overwrite)
	ben.ok("POST"+recordAt("a", "moves")+"/move", `{"to":"b"}`)
	ben.ok("PATCH"+recordAt("b", "moves"), overwrite)
	want("aNA", "stays", true, false)
	want("BEN", "stays", true, false)
	want("cy", "stays", false, false)
	want("Ana", "moves", true, true)

	ben.trim(time.Now().Add(time.Second))
	want("Ana", "stays", true, true)
	want("ben", "stays", true, false)
}
