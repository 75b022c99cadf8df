package office

import (
	"testing"

	"github.com/grouplog/grouplog/internal/bulk/sender"
	"github.com/grouplog/grouplog/internal/format/flat"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestKeepingALostRowRemovesTheFieldsThatItDropped(t *testing.T) {
	t.Parallel()
	u := newBed(t, localcluster.Options{Nodes: 1}).user(t, "desk", everything, everything)
	rows := sender.New(t.Context(), sender.Options{Options: u.access()})
	defer func() { u.check(rows.Close()) }()
	fields := []*pb.Field{{Name: "height", Value: []byte("9")}, {Name: "note", Value: []byte(`"leans"`)}}
	export := &pb.Import{Exported: true, Baseline: flat.BaselineOf("a", record.Record{Body: record.MakeBody(fields)})}
	for id, row := range map[string]*pb.Import{"away": {}, "back": {}, "exported": export} {
		_, err := rows.Do("a", []*pb.Edit{{Type: "order", Id: id, Fields: fields, Import: &pb.Import{}}})
		u.check(err)
		u.ok("PATCH"+recordAt("a", id), `{"fields":{"finding":"rot"}}`)
		u.ok("POST"+recordAt("a", id)+"/move", `{"to":"b"}`)
		receipt, err := rows.Do("a", []*pb.Edit{{Type: "order", Id: id, Fields: fields[:1], Import: row}})
		u.check(err)
		conflict, region := " /v1/conflicts/a/"+receipt.Outcomes[0].Conflict.GetId(), "b"
		if id == "back" {
			u.ok("POST"+recordAt("b", id)+"/move", `{"to":"a"}`)
			region = "a"
		}
		u.shows(`"absent":["note"]`, "GET"+conflict, "")
		u.ok("POST"+conflict+"/resolve", keepLost)
		u.shows(`"fields":{"finding":"rot","height":9}`, "GET"+recordAt(region, id), "")
	}
}
