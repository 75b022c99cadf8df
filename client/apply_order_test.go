package client_test

import (
	"testing"

	"github.com/grouplog/grouplog/client"
)

func TestADeleteThatMakesRoomComesBeforeTheMoveOfItsApply(t *testing.T) {
	t.Parallel()
	for _, taken := range []bool{false, true} {
		_, ana, ben := pair(t, north, south)
		if taken {
			ana.apply(client.Put(inTheSouth, client.Fields{"status": "other"}).At("p")).sync()
		}
		must(t, ana.Apply(client.Delete(inTheSouth), client.Move(seventeen, "south")))
		ana.sync()
		ben.sync().want(inTheSouth, `synced p {"status":"open"}`)
	}
}

func TestAnApplyKeepsTheOrderOfAMoveAndTheEditsInItsTarget(t *testing.T) {
	for _, target := range []string{"east", "south"} { // one sorts before the source, and one after
		t.Run(target, func(t *testing.T) {
			t.Parallel()
			there := client.Ref{Region: target, Type: seventeen.Type, ID: seventeen.ID}
			need := north
			need.Region = target
			a := newApp(t, configFor(siteWithHours(t), "ana"), north, need).sync()
			a.apply(client.Put(there, client.Fields{"hours": 1}).At("p")).sync()
			move, put := client.Move(seventeen, target), client.Put(there, client.Fields{"hours": 2}).At("p")
			if err := a.Apply(client.Delete(there), move, put); client.Code(err) != "invalid_edit" {
				t.Fatalf("edits on both sides of the move give %v", err)
			}
			a.apply(client.Delete(there), move).sync().want(there, `synced p {"hours":10}`)
			a.apply(client.Move(there, "north"), client.Patch(seventeen, client.Fields{"hours": 3})).sync().want(seventeen, `synced p {"hours":3}`)
		})
	}
}
