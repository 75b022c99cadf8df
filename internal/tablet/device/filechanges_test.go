package device_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestARecordThatLosesItsFileBetweenTwoGroupsIsNoted(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	photo := fmt.Sprintf(`{"$file":"%064d"}`, 1)
	site.Write(orders.Region, edit(pb.Edit_PUT, orders.Type, "1", "a", "photo", photo), edit(pb.Edit_PUT, orders.Type, "2", "z"))
	site.Split(orders, "a")
	proxy, config, stop := site.NewProxy(), site.Config("ana"), new(stopper)
	config.Dial, config.TLS, config.Observer.Failure = proxy.Dial, proxy.TLS(), stop.failure
	tab := newTablet(t, config, orders)
	tab.sync(site.Ctx)

	site.Write(orders.Region, devicetest.Noise(orders.Type, "1", "zz", 2000))
	proxy.Handle(func(w http.ResponseWriter, forward func() []byte) {
		reply := forward()
		devicetest.Cut(w, reply[:len(reply)-1000])
	})
	if stop.attempt(site.Ctx, tab) || tab.field(orders, "1", "photo") != photo {
		t.Fatal("the record has reached its new group")
	}
	_, between, _ := tab.store.FileChanges(0)
	proxy.Pass()
	tab.sync(site.Ctx)
	if changed, _, known := tab.store.FileChanges(between); !known || len(changed) != 1 {
		t.Errorf("the records whose files have changed are %v", changed)
	}
}
