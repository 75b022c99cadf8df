package upgrade

import (
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/grouplog/grouplog/internal/lab/doctest"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/localpostgres"
	"github.com/grouplog/grouplog/internal/lab/longtest"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
)

// fromEachRelease runs a long test for each release that has continuous backups and a connector.
func fromEachRelease(t *testing.T, test func(t *testing.T, release string)) {
	longtest.Only(t)
	t.Parallel()
	for _, release := range []string{"0.5.0", "0.6.0"} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			test(t, release)
		})
	}
}

// shellOfRelease returns a shell whose node runs a release until it is upgraded. $OLD is that release's program.
func shellOfRelease(t *testing.T, release string) (_ *doctest.Shell, upgrade func()) {
	released := localcluster.ReleasedBinary(t, release)
	var node atomic.Pointer[string]
	node.Store(&released)
	sh := doctest.New(t, localcluster.Options{Nodes: 1, Node: func(int) localcluster.NodeOptions { return localcluster.NodeOptions{Binary: *node.Load()} }})
	sh.Env = []string{"OLD=" + released}
	return sh, func() {
		site := devicetest.SiteOf(t, sh.Cluster)
		node.Store(new(""))
		must(t, site.Stop(0))
		must(t, site.Start(0))
		must(t, site.WaitSettled(site.Ctx))
		site.Eventually("the upgrade is complete", func() bool {
			status, err := site.Status(site.Ctx)
			return err == nil && status.Upgraded
		})
	}
}

// soon repeats a command until it succeeds, for up to two minutes.
const soon = `$ soon() { end=$((SECONDS + 120)); until eval "$*" > /dev/null 2>&1; do ((SECONDS < end)) || { echo "never: $*"; return 1; }; sleep 0.1; done; }
`

func TestChainGoesOnAndRestoresOnEitherSideOfTheUpgrade(t *testing.T) {
	fromEachRelease(t, chainGoesOn)
}

func chainGoesOn(t *testing.T, release string) {
	sh, upgrade := shellOfRelease(t, release)
	sh.Run(soon + `$ $OLD office put north order based '{"status":"open"}' > /dev/null && $OLD backup start "$PWD/chain" --every 1s > /dev/null
$ $OLD token issue ana --read '*/*' --write '*/*' --out ana.json && $OLD device revoke stolen && echo pole > photo
$ ana() { $OLD device --profile ana.json --store ana.db "$@" > /dev/null; }
$ ana put north order moved hours=1 && ana attach north order moved photo photo && ana sync north/order south/order && ana move north order moved south depot && ana sync
$ $OLD office put north order last '{}' > /dev/null; soon '$OLD backup verify chain | grep ": 3 records"'; date -u +%FT%T.%NZ > before
`)
	upgrade()
	sh.Run(soon + `$ grouplog office put north order upgraded '{}' > /dev/null; soon 'grouplog backup verify chain | grep ": 4 records"'; date -u +%FT%T.%NZ > after
`)
	must(t, sh.Stop(0))
	sh.Run("$ cp -r grouplog-cluster lost\n") // each restore starts from this folder, and knows nothing of the other
	for moment, north := range map[string]string{"before": "based last", "after": "based last upgraded"} {
		sh.Env = append(sh.Env, "AT="+moment)
		sh.Run(`$ cp -r chain chain-$AT; rm -r grouplog-cluster; cp -r lost grouplog-cluster; grouplog restore chain-$AT ` + localcluster.FreeAddress(t) + "/" + localcluster.FreeAddress(t) + ` --keys-only --dir restored-$AT --at "$(cat $AT)"
...Restoring backup ...
`)
		node := exec.CommandContext(t.Context(), localcluster.Binary(t), "serve", "--identity", "restored-"+moment+"/nodes/n1.json", "--data", t.TempDir(), "--mark-dir", t.TempDir(), "--memory", "256MiB")
		node.Dir = filepath.Dir(sh.Dir())
		must(t, node.Start())
		t.Cleanup(func() { _ = node.Wait() }) // the end of the test kills it
		sh.Run(`$ grouplog restore chain-$AT --dir restored-$AT
...Formed cluster ...
$ export GROUPLOG_PROFILE=restored-$AT/operator.json; grouplog device revoked; grouplog office list north order | awk '{ print $1 }' | xargs
stolen
` + north + `
$ grouplog tablets release --rehearsal > /dev/null; grouplog token issue ben --read '*/*' --out $AT.json; ben() { grouplog device --profile $AT.json --store $AT.db "$@" > /dev/null; }
$ ben sync south/order && ben fetch south order moved photo --out $AT.jpg && cat $AT.jpg
pole
`)
	}
}

func TestConnectorGoesOnWithRequestsInEveryState(t *testing.T) { fromEachRelease(t, connectorGoesOn) }

// Each request adds its own power of ten, so the sum tells how often each has applied.
func connectorGoesOn(t *testing.T, release string) {
	database := localpostgres.New(t)
	sh, upgrade := shellOfRelease(t, release)
	sh.Env = append(sh.Env, database.Env()...)
	sh.Run(soon + `$ psql -q <<'EOF'
CREATE TABLE work_order (id int PRIMARY KEY, district text, hours numeric);
INSERT INTO work_order VALUES (1, 'north', 0), (2, 'north', 0), (3, '', 0);
CREATE FUNCTION apply(request text, author text, made timestamptz, app_version text, edits jsonb) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF edits->0->>'op' <> 'add' THEN RAISE 'Only adds.'; END IF;
  UPDATE work_order SET hours = hours + (edits->0->'fields'->>'hours')::numeric WHERE id = (edits->0->>'id')::int;
END $$;
EOF
$ printf '[[publish]]\ntable = "work_order"\ntype = "order"\nregion = "district"\ncolumns = ["hours"]\n[requests]\nfunction = "apply"\n' > c.toml; $OLD postgres init c.toml
...Records published: 2...
$ $OLD postgres run c.toml > connector.log 2>&1 & connector=$!
$ as() { $OLD device --profile $1.json --store $1.db "${@:2}" > /dev/null; }
$ for name in ana ben; do $OLD token issue $name --read '*/*' --write '*/_request' --out $name.json; as $name sync north/order; done
$ has() { [ "$(psql -Atc "SELECT count(*) FROM $1")" = $2 ]; }
$ : answered; as ana add north order 1 hours=1; as ana patch north order 1 a=1; as ana sync; soon has grouplog.request 2
$ soon 'as ana sync; $OLD device --profile ana.json --store ana.db problems | grep Only'
$ mkfifo held; psql -q < held > /dev/null & exec 3> held; echo 'BEGIN; SELECT 1 FROM work_order WHERE id = 2 FOR UPDATE; SELECT pg_advisory_lock(4242);' >&3
$ soon 'has "pg_locks WHERE objid = 4242" 1'
$ : waiting for a lock; as ben add north order 2 hours=1; as ben sync; soon has grouplog.waiting 1
$ : decided but not heard of; kill -STOP $connector; as ana add north order 1 hours=10; as ana patch north order 1 b=1; as ana sync; kill -CONT $connector
$ soon has grouplog.request 4; kill $connector; wait $connector; exec 3>&-; wait
$ : saved; as ana add north order 1 hours=100; as ana sync
$ : unsent; as ana add north order 1 hours=1000
`)
	upgrade()
	sh.Run(soon + `$ as() { grouplog device --profile $1.json --store $1.db "${@:2}"; }; as ana get north order 1
..."hours":1111}...
$ grouplog postgres run c.toml > connector.log 2>&1 &
$ as ana add north order 1 hours=10000; soon 'as ana sync; [ "$(psql -Atc "SELECT count(*) FROM grouplog.request")" = 8 ]' || cat connector.log
$ psql -Atc 'SELECT hours FROM work_order ORDER BY id' | xargs; grouplog postgres check c.toml --wait 2m
11111 1 0
bad row  order  3...Lagging: 0. Drifted: 0. Bad rows: 1...
$ soon 'as ana sync; as ben sync; ! { as ana list north order; as ben list north order; } | grep -E "pending|saved"'
$ as ana list north order; as ana problems | grep -c 'Only adds'; as ben problems; kill $!
..."id":"1"..."hours":11111}..."id":"2"..."hours":1}}
2
`)
}
