package client_test

import (
	"testing"

	"github.com/grouplog/grouplog/client"
)

func TestNoConflictBehindAFailedDeleteAndAFailedOverwrite(t *testing.T) {
	t.Parallel()
	site := siteWithRule(t, "new != null && !has(new.refused)", "refused", "true")
	meter := order("north", "meter")
	a := newApp(t, configFor(site, "ana"), client.Need{Region: "north", Type: "order"})
	a.apply(client.Put(meter, client.Fields{"n": 1}).At("p"))
	a.sync()
	a.apply(client.Delete(meter))
	a.apply(client.Put(meter, client.Fields{"n": 2, "refused": true}).At("p").Overwriting())
	a.apply(client.Patch(meter, client.Fields{"n": 3}))
	problems := a.sync().problems()
	if len(problems) != 2 || problems[0].Kind == "conflict" || problems[1].Kind == "conflict" {
		t.Errorf("want two refusals, got %+v", problems)
	}
	a.want(meter, `problem p {"n":3}`)
}
