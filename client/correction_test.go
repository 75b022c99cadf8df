package client_test

import (
	"net/http"
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/server/office"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

// The server's value wins every conflict, so a false one would show in the record too.
func TestNobodyConflictsWithTheirOwnFailedEdit(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	must(t, site.Admin().Call(site.Ctx, http.MethodPost, office.PolicyPath, office.Rule{Type: "order", Winner: office.WinnerServer}, nil))
	failing := map[string]func(client.Ref, int) client.Edit{
		"patch": func(r client.Ref, n int) client.Edit {
			return client.Patch(r, client.Fields{"n": n}).At(string(rune('a' + n)))
		},
		"add": func(r client.Ref, n int) client.Edit { return client.Add(r, client.Fields{"n": n}) },
	}
	for name, edit := range failing {
		for then, want := range map[string]string{"patch": `z {"n":9}`, "delete": "none", "patch against a rival": `z {"n":7}`} {
			t.Run(name+" then "+then, func(t *testing.T) {
				t.Parallel()
				region := name + " " + then
				meter, gone := order(region, "meter"), order(region, "gone")
				site.Write(region, devicetest.Edit(pb.Edit_PUT, "order", "meter", "p", "n", "1"), devicetest.Edit(pb.Edit_PUT, "order", "gone", "p"))
				a := newApp(t, configFor(site, "ana"), client.Need{Region: region, Type: "order"}).sync()
				site.Write(region, devicetest.Edit(pb.Edit_DELETE, "order", "gone", ""))
				for n := 2; n <= 3; n++ {
					a.apply(edit(meter, n), client.Add(gone, client.Fields{"n": 1}))
				}
				failed := 4
				if then == "patch against a rival" {
					site.Write(region, devicetest.Edit(pb.Edit_PATCH, "order", "meter", "", "n", "7"))
					failed++
				}
				if then == "delete" {
					a.apply(client.Delete(meter))
				} else {
					a.apply(client.Patch(meter, client.Fields{"n": 9}).At("z"))
					want = "problem " + want
				}
				if problems := a.sync().problems(); len(problems) != failed {
					t.Errorf("%+v", problems)
				}
				a.want(meter, want)
			})
		}
	}
}
