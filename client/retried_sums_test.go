package client_test

import (
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestOneResolveCannotRetryAnAddBehindAPutThatHasIt(t *testing.T) {
	t.Parallel()
	site, put := siteWithHours(t), client.Put(seventeen, client.Fields{"hours": 15}).At("p")
	a := newApp(t, configFor(site, "ana"), north).sync().apply(addHours(5)).apply(put)
	site.Write("north", &pb.Edit{Op: pb.Edit_DELETE, Type: "order", Id: "17"})
	problems, err := a.sync().Problems()
	must(t, err)
	if err := a.ResolveAll([]int64{problems[0].ID, problems[1].ID}, put, addHours(5)); client.Code(err) != "impossible" {
		t.Fatalf("it returns %v, and shows %s", err, a.sync().sees(seventeen))
	}
	must(t, a.Resolve(problems[1].ID, put))
	must(t, a.Resolve(problems[0].ID, addHours(5)))
	a.sync().want(seventeen, `synced p {"hours":15}`)
}
