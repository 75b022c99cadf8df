package client_test

import (
	"testing"

	"github.com/grouplog/grouplog/client"
)

func TestAnEditOfANewRecordSparesTheOneThatWasNotDeleted(t *testing.T) {
	t.Parallel()
	site := siteWithRule(t, "new != null && !has(new.refused)", "refused", "true")
	meter := order("north", "meter")
	a := newApp(t, configFor(site, "ana"), client.Need{Region: "north", Type: "order"})
	a.apply(client.Put(meter, client.Fields{"n": 1}).At("p"))
	a.sync()
	a.apply(client.Delete(meter))
	a.apply(client.Put(meter, client.Fields{"n": 2, "refused": true}).At("p").Overwriting())
	a.apply(client.Patch(meter, client.Fields{"n": 3}))
	if codes := a.sync().problemCodes(); codes != "delete:rule put:rule patch:aborted" {
		t.Errorf("the problems are %s", codes)
	}
	a.want(meter, `problem p {"n":1}`)
}

func TestEditsOfARecordFailWithTheOverwritingPutThatCreatesIt(t *testing.T) {
	t.Parallel()
	site := siteWithRule(t, "new == null || !has(new.refused)", "refused", "true")
	a := newApp(t, configFor(site, "ana"), north).sync()
	refused := client.Put(seventeen, client.Fields{"refused": true}).Overwriting()
	if codes := a.apply(refused).apply(addHours(1)).sync().problemCodes(); codes != "put:rule add:aborted" {
		t.Errorf("the problems are %s", codes)
	}

	a = newApp(t, configFor(site, "ben"), north).apply(client.Put(seventeen, client.Fields{})).sync()
	a.apply(client.Delete(seventeen)).apply(refused).apply(client.Patch(seventeen, client.Fields{"n": 1}))
	if codes := a.sync().problemCodes(); codes != "put:rule patch:aborted" {
		t.Errorf("behind a delete, the problems are %s", codes)
	}
}

func TestAnOverwritingPutBringsADeletedRecordBackAtItsPlace(t *testing.T) {
	t.Parallel()
	_, ana, ben := pair(t, north)
	ben.apply(client.Delete(seventeen)).sync()
	ana.apply(client.Put(seventeen, client.Fields{"n": 1}).Overwriting()).sync().want(seventeen, `synced p {"n":1}`)
}
