package office

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestAFeedReadOutlivesItsReplica(t *testing.T) {
	s, table := decidetest.New(t, 1, 32<<20), record.Table{Region: "north", Type: "t"}
	s.Regroup(table, []record.Key{record.MakeKey("m", "")}, nil)
	s.Edit(table.Region, &pb.Edit{Type: table.Type, Id: "z", Place: new("z")})
	replica := s.Replicas[0].Shard
	_, err := readChanges(replica, feedQuery{Limit: 1}, func(_, _ string) bool {
		s.Check(replica.Destroy())
		return true
	}, nil)
	if !errors.Is(err, store.ErrGone) {
		t.Errorf("got %v", err)
	}
}

func TestACursorExpiresOnlyIfItMissedAChange(t *testing.T) {
	u := newBed(t, localcluster.Options{Nodes: 1, Shards: 1}).user(t, "office", everything, everything)
	u.fill("quiet", "order", 1, `{}`)
	narrow := u.bed.user(t, "narrow", []string{"quiet/*"}, nil)
	_, region := u.drain("&region=quiet", FromNow)
	_, typ := u.drain("&type=order", FromNow)
	_, all := u.drain("", FromNow)
	u.ok("PUT /v1/consumers/quiet", `{"region":"quiet","hold_seconds":0}`)
	for i := range 2 {
		u.fill("busy", "note", 1, fmt.Sprintf(`{"n":%d}`, i))
		u.trim(time.Now().Add(time.Minute))
	}
	u.shows(`"state":"current"`, "GET /v1/consumers", "")
	u.fill("quiet", "order", 1, `{"n":1}`)
	for query, cursor := range map[string]string{"&region=quiet": region, "&type=order": typ, "": all} {
		if changes, _ := narrow.drain(query, cursor); len(changes) != 1 || !strings.Contains(string(changes[0].Fields), `"n":1`) {
			t.Errorf("%s: %+v", query, changes)
		}
	}
	u.refused("410 cursor_expired", "GET /v1/feed?cursor="+all, "")
	u.shows(`"state":"behind"`, "GET /v1/consumers", "")
	u.trim(time.Now().Add(time.Minute))
	u.refused("410 cursor_expired", "GET /v1/feed?region=quiet&cursor="+region, "")
	u.shows(`"state":"expired"`, "GET /v1/consumers", "")
}
