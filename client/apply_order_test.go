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
