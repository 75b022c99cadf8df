//go:build long && unix

package main

import (
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/minio/minio-go/v7"

	"github.com/grouplog/grouplog/internal/lab/localbucket"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
)

// loseFirstSite ends a lopsided outage in which n4 has been down.
func (o *outage) loseFirstSite() {
	o.t.Helper()
	o.must(o.Kill(0), o.Kill(1))
	o.start(3)
	o.Run("$ grouplog recover n3 n4 --accept-outdated-access && grouplog tablets release --profile recovered/operator.json\n...Formed cluster ...\n")
}

func TestEditsThatRecoverHasKeptInMovedRecordsCountOnce(t *testing.T) {
	o, names := newLopsidedOutage(t)
	names += `$ as() { grouplog device --profile $1.json --store shared.db "${@:2}"; }; survivor=` + o.Addrs()[2] + "\n"
	o.Run(names + `$ for user in ana ben; do grouplog token issue tablet --user $user --read '*/*' --write '*/*' --out $user.json; done
$ office put $behind orders 1 '{"hours":10,"status":"open"}' && office list $behind orders --server ` + o.Addrs()[3] + `
$ as ana sync $behind/orders $current/orders &> /dev/null
`)
	o.must(o.Stop(3))
	o.Run(names + `$ as ana add $behind orders 1 hours=5 && as ana patch $behind orders 1 status=done && as ana put $behind orders 2 status=open
$ as ana move $behind orders 2 $current && as ana sync &> /dev/null && office move $behind orders 1 $current
$ office patch $current orders 1 '{"status":"open"}' && office patch $current orders 2 '{"status":"closed"}' && office list $current orders --server $survivor
`)
	o.loseFirstSite()
	const show = `$ for region in $current $behind; do as ben list $region orders | grep -o '"fields":{[^}]*}'; done
"fields":{"hours":15,"status":"open"}
"fields":{"status":"closed"}
`
	o.Run(names + `$ office move $current orders 2 $behind --profile recovered/operator.json && as ben sync --server $survivor &> /dev/null
` + show + "$ as ana sync &> /dev/null && as ana problems\n" + show)
}

func TestAnAddBehindAMoveThatRecoverHasKeptIsParkedIfItsRecordMovesOn(t *testing.T) {
	o, names := newLopsidedOutage(t)
	names += `$ ana() { grouplog device --profile ana.json --store ana.db "$@"; }` + "\n"
	o.Run(names + `$ grouplog token issue ana --read '*/*' --write '*/*' --out ana.json && office put $current orders 1 '{"hours":10}'
$ ana sync $current/orders $behind/orders &> /dev/null && office list $current orders --server ` + o.Addrs()[3] + "\n")
	o.must(o.Stop(3))
	o.Run(names + `$ ana move $current orders 1 $behind && ana add $behind orders 1 hours=5 && ana sync &> /dev/null
$ office list $current orders --server ` + o.Addrs()[2] + "\n")
	o.loseFirstSite()
	o.Run(names + `$ export GROUPLOG_PROFILE=recovered/operator.json && office move $behind orders 1 elsewhere && ana sync --server ` + o.Addrs()[2] + ` &> /dev/null
$ ana problems | grep -o '"code":"[^"]*"' && grouplog office refused --json | grep -c may_have_applied
"code":"outcome_unknown"
1
$ grouplog office get elsewhere orders 1
1    {"hours":10}
$ grouplog office refused apply $behind $(grouplog office refused --json | grep -o '"id": *"[^"]*' | head -1 | cut -d'"' -f4) --force > /dev/null && grouplog office get elsewhere orders 1
1    {"hours":15}
`)
}

// The catalog's shards go by the photos' hashes, so some of them miss the move.
func TestAMovedRecordKeepsItsPhotosThroughRecover(t *testing.T) {
	o, names := newLopsidedOutage(t)
	o.Run(names + `$ office put $current orders 1 '{}' && for i in $(seq 16); do echo $i > $i.jpg && office attach $current orders 1 photo$i $i.jpg; done
$ for i in $(seq 16); do office fetch $current orders 1 photo$i --out before$i.jpg --server ` + o.Addrs()[3] + "; done\n")
	o.must(o.Stop(3))
	o.Run(names + "$ office move $current orders 1 $behind && office list $current orders --server " + o.Addrs()[2] + "\n")
	o.loseFirstSite()
	o.Run(names + "$ for i in $(seq 16); do office fetch $behind orders 1 photo$i --out after$i.jpg --profile recovered/operator.json && cmp $i.jpg after$i.jpg; done\n")
}

func TestRecoverEndsIfTheAttachmentsBucketIsLostToo(t *testing.T) {
	o := newOutage(t, 3)
	bucket, store := localbucket.Start(t)
	o.must(store.MakeBucket(t.Context(), "new", minio.MakeBucketOptions{}))
	o.Env = []string{"AWS_ACCESS_KEY_ID=" + bucket.AccessKey, "AWS_SECRET_ACCESS_KEY=" + bucket.SecretKey}
	address, err := url.Parse(bucket.Endpoint)
	o.must(err)
	lost := httptest.NewServer(httputil.NewSingleHostReverseProxy(address))
	defer lost.Close()
	o.Run("$ grouplog files --bucket " + bucket.Name + " --endpoint " + lost.URL + ` > /dev/null
$ echo a photo > photo.jpg && grouplog office attach north orders before photo photo.jpg > /dev/null && grouplog backup start $PWD/backups > /dev/null
`)
	o.put("later")
	o.awaitCopies("later")
	o.must(o.Kill(0), o.Kill(1))
	lost.Close()
	o.Run(`$ timeout 300 grouplog recover n3
...Formed cluster ...bucket photos...Run the command again to finish
$ grouplog files --profile recovered/operator.json --bucket new --endpoint ` + bucket.Endpoint + ` && grouplog recover n3
...Tablets are held off...
$ grouplog office fetch north orders before photo --out copy.jpg --profile recovered/operator.json > /dev/null && cat copy.jpg
a photo
`)
}

func TestATrimKeepsTheMovedRecordThatAReplicaLacksButNotItsOldValues(t *testing.T) {
	o, names := newLopsidedOutage(t)
	names += `$ ana() { grouplog device --profile ana.json --store ana.db "$@" &> /dev/null; }` + "\n"
	o.Run(names + `$ grouplog token issue ana --read '*/*' --write '*/*' --out ana.json && office put $current orders 1 '{"door":"old","hours":1}'` + "\n")
	o.must(o.Stop(3))
	o.Run(names + `$ office move $current orders 1 $behind && grouplog trim 0s > /dev/null
$ office patch $behind orders 1 '{"door":"new"}' && ana sync $behind/orders && ana add $behind orders 1 hours=10 && ana sync && grouplog trim 0s > /dev/null
$ ana add $behind orders 1 hours=100 && ana sync && office list $current orders --server ` + o.Addrs()[2] + "\n")
	o.loseFirstSite()
	o.Run(names + "$ ana sync --server " + o.Addrs()[2] + ` && grouplog office get $behind orders 1 --profile recovered/operator.json
1    {"door":"new","hours":111}
`)
}

func TestATrimKeepsAnyAmountOfMovedRecordsThatAReplicaLacks(t *testing.T) {
	o, names := newLopsidedOutage(t)
	o.Run(names + `$ for id in $(seq 14); do echo "{\"id\":\"$id\",\"note\":\"$(head -c 675000 /dev/urandom | base64 | tr -d '\n')\"}"; done > large.jsonl
$ grouplog import large.jsonl --region $current --type orders --id id &> imported || cat imported; office list $current orders --server ` + o.Addrs()[2] + "\n")
	o.must(o.Stop(3))
	o.Run(names + "$ for id in $(seq 14); do office move $current orders $id $behind; done; grouplog trim 0s > /dev/null && grouplog trim 0s > /dev/null\n")
	o.loseFirstSite()
	o.Run(names + "$ grouplog export --type orders --profile recovered/operator.json 2> /dev/null | grep -c \"_region.:.$behind\"\n14\n")
}

func TestRecoverNamesTheRecordOfAReviewThatWasTrimmedWhileAReplicaLackedIt(t *testing.T) {
	o, names := newLopsidedOutage(t)
	names += `$ ana() { grouplog device --profile ana.json --store ana.db "$@" &> /dev/null; }` + "\n"
	o.Run(names + `$ grouplog token issue ana --read '*/*' --write '*/*' --out ana.json && office put $current orders 17 '{"status":"open"}'
$ ana sync $current/orders && office patch $current orders 17 '{"status":"unsafe"}' && ana patch $current orders 17 status=done && ana sync
$ office move $current orders 17 $behind && office list $behind orders --server ` + o.Addrs()[3] + "\n")
	o.must(o.Stop(3))
	o.Run(names + `$ office resolve $current $(grouplog office conflicts --json | grep -o '"id": *"[^"]*' | head -1 | cut -d'"' -f4) --keep lost && grouplog trim 0s > /dev/null` + "\n")
	o.must(o.Kill(0), o.Kill(1))
	o.start(3)
	o.Run(`$ grouplog recover n3 n4 --accept-outdated-access
...The record "17" of type "orders" may lack an edit that a review or a resolution made...--accept-lost-records...
$ grouplog recover n3 n4 --accept-outdated-access --accept-lost-records &> /dev/null && grep -c '"17"' recovered/may-be-missing.txt
1
`)
}

func TestAConflictOfAnEditThatRecoverHasKeptIsListedAgain(t *testing.T) {
	o, names := newLopsidedOutage(t)
	names += `$ ana() { grouplog device --profile ana.json --store ana.db "$@" &> /dev/null; }` + "\n"
	o.Run(names + `$ grouplog token issue ana --read '*/*' --write '*/*' --out ana.json && office put $behind orders 1 '{"status":"open"}'
$ ana sync $behind/orders --server ` + o.Addrs()[3] + "\n")
	o.must(o.Stop(3))
	o.Run(names + `$ office patch $behind orders 1 '{"status":"unsafe"}' && ana patch $behind orders 1 status=done && ana sync
$ office move $behind orders 1 $current && office list $current orders --server ` + o.Addrs()[2] + "\n")
	o.loseFirstSite()
	o.Run(names + "$ ana sync --server " + o.Addrs()[2] + " && grouplog office conflicts --json --profile recovered/operator.json | grep -c unsafe\n1\n")
}

func TestATrimKeepsAMovedRecordWhileAnUpgradeFrom050WaitsForANode(t *testing.T) {
	binary := localcluster.ReleasedBinary(t, "0.5.0")
	o, names := lopsidedOutageOf(t, &binary)
	o.Run(names + `$ office put $current orders 1 '{"hours":1}'` + "\n")
	o.must(o.Stop(3), o.Stop(2), o.Stop(1), o.Stop(0))
	binary = ""
	o.start(0, 1, 2)
	o.Run(names + "$ office move $current orders 1 $behind && grouplog trim 0s > /dev/null && office list $current orders --server " + o.Addrs()[2] + "\n")
	o.loseFirstSite()
	o.Run(names + `$ grouplog office get $behind orders 1 --profile recovered/operator.json
1    {"hours":1}
`)
}

func TestRecoverMendsNoMoveForSurvivorsOf050(t *testing.T) {
	o, names := lopsidedOutageOf(t, new(localcluster.ReleasedBinary(t, "0.5.0")))
	o.must(o.Stop(3))
	o.Run(names + "$ office put $behind orders 1 '{}' && office move $behind orders 1 $current && office list $current orders --server " + o.Addrs()[2] + "\n")
	o.must(o.Kill(0), o.Kill(1))
	o.start(3)
	o.Run("$ grouplog recover n3 n4 --accept-outdated-access\n...upgrade n3 and n4...\n")
}
