package main

import (
	"reflect"
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/lab/doctest"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
)

func TestARetryRepeatsNothingThatHasApplied(t *testing.T) {
	ref, lost := client.Ref{Region: "north", Type: "order", ID: "17"}, client.Fields{"status": "done"}
	moved := client.Ref{Region: "south", Type: "order", ID: "17"}
	for name, c := range map[string]struct {
		problem client.Problem
		want    []client.Edit
	}{
		"a put's field":   {client.Problem{Code: "kept_server", Edit: client.Put(ref, client.Fields{"status": "done", "hours": 0}), Lost: lost}, []client.Edit{client.Patch(ref, lost)}},
		"an add's place":  {client.Problem{Code: "kept_server", Edit: client.Add(ref, client.Fields{"n": 5}).At("p"), LostPlace: new("p")}, []client.Edit{client.Patch(ref, nil).At("p")}},
		"a move's place":  {client.Problem{Code: "kept_server", Edit: client.Move(ref, "south").At("p"), LostPlace: new("p")}, []client.Edit{client.Patch(moved, nil).At("p")}},
		"an add's amount": {client.Problem{Code: "kept_server", Edit: client.Add(ref, client.Fields{"n": 5, "m": 1}), Lost: client.Fields{"n": 5}}, []client.Edit{client.Add(ref, client.Fields{"n": 5})}},
		"a winner":        {client.Problem{Code: "overwrote", Edit: client.Add(ref, client.Fields{"n": 5}).At("p")}, nil},
	} {
		c.problem.Kind = client.Conflict
		if _, edits, err := retryOf(c.problem, []client.Problem{c.problem}); !reflect.DeepEqual(edits, c.want) || (err != nil) != (c.want == nil) {
			t.Errorf("%s: got %+v, %v", name, edits, err)
		}
	}
}

func TestARetryOutsideTheNeedsSaysWhatToDo(t *testing.T) {
	t.Parallel()
	doctest.New(t, localcluster.Options{Nodes: 1}).Run(`$ grouplog token issue ana --read '*/*' --write '*/*' --out ana.json > /dev/null 2>&1
$ ana() { grouplog device --profile ana.json --store ana.db "$@"; }
$ set_to() { grouplog office put north order 1 '{"status":"'$1'"}'; }
$ { set_to open; ana sync north/order; ana patch north order 1 status=done --if status=open; set_to held; ana sync; ana sync south/order; } > /dev/null
$ ana resolve 1 --retry 2>&1 | cat
grouplog: north/order/1: not found on this tablet: unless it has been deleted or moved, add its place to the needs, sync, and try again
$ { set_to open; ana sync north/order; ana resolve 1 --retry; ana sync; } > /dev/null; grouplog office get north order 1 | grep -o done
done
`)
}
