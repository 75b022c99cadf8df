package client_test

import (
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestCreateDoesNotFollowARecordWhoseDeleteDidNotApply(t *testing.T) {
	t.Parallel()
	for _, fate := range []string{"withdrawn", "changed"} {
		t.Run(fate, func(t *testing.T) {
			t.Parallel()
			site, tablet, _ := pair(t, north, south)
			officeMoves(site, "north", "south")
			tablet.sync().applyAsShown(client.Delete(inTheSouth), client.Put(seventeen, client.Fields{"new": true}))
			old, problems := `{"status":"open"}`, 1
			if fate == "withdrawn" {
				tablet.withdrawFirst()
			} else {
				site.Write("south", devicetest.Edit(pb.Edit_PATCH, "order", "17", "", "status", `"done"`))
				old, problems = `{"status":"done"}`, 2
			}
			got := tablet.sync().problems()
			newApp(t, configFor(site, "cy"), south).sync().want(inTheSouth, "synced p "+old)
			if len(got) != problems || got[problems-1].Code != "moved" || got[problems-1].Edit.Ref != seventeen {
				t.Errorf("%+v", got)
			}
		})
	}
}

func TestCreateOfANamesakeAppliesWhenADeleteIsWithdrawn(t *testing.T) {
	t.Parallel()
	_, tablet, _ := pair(t, north, south)
	tablet.apply(client.Delete(seventeen)).apply(client.Put(inTheSouth, client.Fields{"new": true})).withdrawFirst().sync().wantProblems()
	tablet.want(seventeen, `synced p {"status":"open"}`)
	tablet.want(inTheSouth, `synced  {"new":true}`)
}

func TestWithdrawnDeleteLeavesAMovingNamesakeItsFields(t *testing.T) {
	t.Parallel()
	_, tablet, _ := pair(t, north, south, client.Need{Region: "east", Type: "order"})
	tablet.apply(client.Put(inTheSouth, client.Fields{"other": true})).sync()
	tablet.apply(client.Delete(inTheSouth)).apply(client.Move(seventeen, "south")).apply(client.Move(inTheSouth, "east"))
	tablet.withdrawFirst().want(order("east", 17), `pending p {"status":"open"}`)
	tablet.sync().want(inTheSouth, `problem  {"other":true}`)
	tablet.want(seventeen, `problem p {"status":"open"}`)
}
