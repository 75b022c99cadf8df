package main

import (
	"fmt"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/lab/doctest"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
)

// anaAndHours defines a tablet, which syncs with the cluster of $GROUPLOG_PROFILE, and the office's view of order 17.
const anaAndHours = `$ ana() { grouplog device --profile ana.json --store ana.db "$@"; }
$ sync() { ana sync north/order --server "$(grep -oE '127.0.0.1:[0-9]+' ${GROUPLOG_PROFILE:-grouplog-cluster/operator.json} | head -1)" "$@" > /dev/null; }
$ hours() { grouplog office get north order 17 | grep -o '"hours": *[0-9]*' | tr -dc '0-9\n'; }
`

func TestARestoreHoldsTabletsUntilTheOfficeHasSentItsWritesAgain(t *testing.T) {
	t.Parallel()
	shell := doctest.New(t, localcluster.Options{Nodes: 1, Shards: 2})
	shell.Run(anaAndHours + `$ grouplog token issue ana --read '*/*' --write '*/*' --out ana.json
$ (grouplog office put north order 17 '{"hours":8}' && grouplog backup monday && grouplog office put north order 17 '{"hours":10}') > /dev/null
$ sync && ana add north order 17 hours=5 && sync && hours
15
`)
	if err := shell.Kill(0); err != nil {
		t.Fatal(err)
	}
	restoreOnto(t, shell, "monday", "...Tablets are held off...status 0")
	shell.Run(anaAndHours + `$ export GROUPLOG_PROFILE=restored/operator.json; grouplog status | grep HELD
TABLETS ARE HELD OFF ...
$ sync --patience 1s 2> /dev/null; grouplog office put north order 17 '{"hours":10}' > /dev/null && grouplog tablets release --replace > /dev/null
$ grouplog status | grep HELD; sync --patience 60s && hours
15
`)
}

func TestATabletsMistakeStaysUndoneIfItIsNamedForReview(t *testing.T) {
	t.Parallel()
	shell := doctest.New(t, localcluster.Options{Nodes: 1, Shards: 2})
	shell.Run(anaAndHours + `$ grouplog token issue ana --read '*/*' --write '*/*' --out ana.json
$ (for id in 17 18; do grouplog office put north order $id '{"hours":8}'; done && grouplog backup monday) > /dev/null
$ sync && ana add north order 17 hours=5 && ana move north order 18 south depot && ana put north order 19 hours=1 && sync && ana delete north order 17 && sync
`)
	if err := shell.Kill(0); err != nil {
		t.Fatal(err)
	}
	restoreOnto(t, shell, "monday", "...status 0")
	shell.Run(anaAndHours + `$ export GROUPLOG_PROFILE=restored/operator.json; grouplog tablets review Ana && grouplog tablets release --replace && grouplog tablets review ben
grouplog: tablets are not being held off...
$ sync 2> /dev/null; grouplog office list north order | awk '{ print $1 }' | xargs; ana problems | grep -c 'for review'
17 18
4
$ grouplog office refused | grep -c 'for review'
4
$ ana add north order 17 hours=1 && sync 2> /dev/null; hours
9
`)
}

func TestATabletThatIsNamedForReviewSavesItsNewEditsWhateverItsClock(t *testing.T) {
	t.Parallel()
	shell := doctest.New(t, localcluster.Options{Nodes: 1, Shards: 2})
	shell.Run(anaAndHours + `$ grouplog token issue ana --read '*/*' --write '*/*' --out ana.json
$ (grouplog office put north order 17 '{"hours":10}' && grouplog backup monday) > /dev/null
$ sync && ana add north order 17 hours=100
`)
	if err := shell.Kill(0); err != nil {
		t.Fatal(err)
	}
	// To the tablet, an epoch that lies ahead is the same as a slow clock.
	restoreOnto(t, shell, fmt.Sprint("monday --epoch ", time.Now().Add(6*time.Hour).UnixMilli()), "...status 0")
	shell.Run(anaAndHours + `$ export GROUPLOG_PROFILE=restored/operator.json; grouplog tablets review ana && grouplog tablets release --replace
$ sync 2> /dev/null; ana add north order 17 hours=5 && sync 2> /dev/null; hours; ana problems | grep -c 'for review'
15
1
`)
}

func TestParkedCallsAreListedInTheOrderInWhichTheyWereMade(t *testing.T) {
	t.Parallel()
	shell := doctest.New(t, localcluster.Options{Nodes: 1, Shards: 2})
	// The order goes there and back, so that no order of the regions is the right one.
	shell.Run(anaAndHours + `$ grouplog token issue ana --read '*/*' --write '*/*' --out ana.json
$ (grouplog office put north order 17 '{"log":[]}' && grouplog backup monday) > /dev/null
$ sync south/order && ana append north order 17 log=first && sync south/order && grouplog office move north order 17 south > /dev/null
$ sync south/order && ana append south order 17 log=second && sync south/order && grouplog office move south order 17 north > /dev/null
$ sync south/order && ana append north order 17 log=third && sync south/order
`)
	if err := shell.Kill(0); err != nil {
		t.Fatal(err)
	}
	restoreOnto(t, shell, "monday", "...status 0")
	shell.Run(anaAndHours + `$ export GROUPLOG_PROFILE=restored/operator.json
$ (grouplog office move north order 17 south && grouplog tablets release --replace) > /dev/null
$ sync south/order --patience 60s 2> /dev/null; sync south/order 2> /dev/null; grouplog office refused | grep -oE 'first|second|third' | xargs
first second third
$ grouplog office refused | grep -c 'restore'
3
$ grouplog office refused | grep -v '^ ' | while read -r region id _; do grouplog office refused apply $region $id --force > /dev/null; done
$ grouplog office get south order 17 | grep -oE 'first|second|third' | xargs
first second third
`)
}
