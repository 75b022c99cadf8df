package client_test

import (
	"fmt"
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestAFileThatHasTakenInAnAddDoesNotDoubleItAfterARestore(t *testing.T) {
	t.Parallel()
	imports := func(site *devicetest.Site, id string, pairs ...string) {
		row := devicetest.Edit(pb.Edit_PUT, "order", id, "p", pairs...)
		row.Import = new(pb.Import)
		site.Write("north", row)
	}
	site := devicetest.NewSite(t, 1)
	imports(site, "17", "hours", "0", "log", "[]", "parts", "5")
	restore := site.BackUp()
	imports(site, "18", "stock", "100")
	stocked := order("north", 18)
	ana := newApp(t, configFor(site, "ana"), north).sync()
	ana.apply(client.Add(seventeen, client.Fields{"hours": 8, "parts": 1}), logs(seventeen, 1)).sync()
	ana.apply(client.Add(seventeen, client.Fields{"hours": 2})).apply(client.Add(seventeen, client.Fields{"hours": 1})).sync()
	ana.apply(client.Add(stocked, client.Fields{"stock": -3})).apply(client.Add(stocked, client.Fields{"stock": -4})).sync()

	// The file has the first call's hours and item. The other adds were made on top of what it holds.
	restored := restore()
	imports(restored, "17", "hours", "8", "log", "[1]", "parts", "5")
	imports(restored, "18", "stock", "100")
	ana = ana.as(only(restored, "ana")).sync()
	lost := []string{`conflict kept_server {"hours":8,"parts":1} {"hours":8}`, `conflict kept_server {"log":1} {"log":1}`}
	// The backup lacks the other record, so the office has to say that it is the same.
	lost = append(lost, `parked outcome_unknown {"stock":-3} null`, `parked outcome_unknown {"stock":-4} null`)
	ana.wantProblems(lost...)
	ana.want(seventeen, `problem p {"hours":11,"log":[1],"parts":6}`)
	ana.want(stocked, `problem p {"stock":100}`)
	reviewByForce(t, restored, 2)
	ana.sync().want(stocked, `problem p {"stock":93}`)

	// No file can hold an add that is sent for the first time, whatever its writer saw.
	restored.Write("north", devicetest.Edit(pb.Edit_ADD, "order", "18", "", "stock", "-10"))
	ana.apply(client.Add(stocked, client.Fields{"stock": -1})).sync().wantProblems(lost...)
	ana.want(stocked, `problem p {"stock":82}`)
}

func TestNoWayOfSettingATotalDoublesAnAddAfterARestore(t *testing.T) {
	t.Parallel()
	sets := func(op pb.Edit_Op, row *pb.Import, hours string) *pb.Edit {
		e := devicetest.Edit(op, "order", "17", "p", "hours", hours)
		e.Import = row
		return e
	}
	for name, c := range map[string]struct {
		add      int
		total    *pb.Edit
		restores int
	}{
		"an export's row":        {8, sets(pb.Edit_PUT, &pb.Import{Exported: true, Overwrite: true}, "13"), 1},
		"a total of zero":        {-5, sets(pb.Edit_PUT, &pb.Import{}, "0"), 1},
		"a program's put":        {8, sets(pb.Edit_PUT, nil, "13"), 1},
		"a program's patch":      {8, sets(pb.Edit_PATCH, nil, "13"), 1},
		"a backup that holds it": {8, sets(pb.Edit_PUT, &pb.Import{}, "13"), 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site := devicetest.NewSite(t, 1)
			site.Write("north", sets(pb.Edit_PUT, &pb.Import{}, "5"))
			restore := site.BackUp()
			ana := newApp(t, configFor(site, "ana"), north).sync()
			ana.apply(client.Add(seventeen, client.Fields{"hours": c.add})).sync()

			site = restore()
			site.Write("north", c.total)
			if c.restores == 2 {
				site = site.BackUp()()
			}
			ana = ana.as(only(site, "ana")).sync()
			ana.want(seventeen, fmt.Sprintf(`problem p {"hours":%d}`, 5+c.add))
			ana.wantProblems(fmt.Sprintf(`conflict kept_server {"hours":%d} {"hours":%[1]d}`, c.add))
		})
	}
}

func TestTheOfficesAddBesideAPatchSetsNoTotal(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	site.Write("north", devicetest.Edit(pb.Edit_PUT, "order", "17", "p", "hours", "10"))
	restore := site.BackUp()
	ana := newApp(t, configFor(site, "ana"), north).sync()
	ana.apply(client.Add(seventeen, client.Fields{"hours": 5})).sync()
	site = restore()
	site.Write("north", devicetest.Edit(pb.Edit_ADD, "order", "17", "", "hours", "1"), devicetest.Edit(pb.Edit_PATCH, "order", "17", "p", "done", "true"))
	ana.as(only(site, "ana")).sync().want(seventeen, `synced p {"done":true,"hours":16}`)
}
