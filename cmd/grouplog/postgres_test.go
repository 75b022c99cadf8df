package main

import (
	"fmt"
	"os/exec"
	"testing"

	"github.com/grouplog/grouplog/internal/lab/doctest"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/localpostgres"
)

func postgresShell(t *testing.T) *doctest.Shell {
	if _, err := exec.LookPath("psql"); err != nil {
		t.Skip(err)
	}
	database := localpostgres.New(t)
	shell := doctest.New(t, localcluster.Options{Nodes: 1})
	shell.Env = database.Env()
	return shell
}

func TestReleasesGuide(t *testing.T) {
	t.Parallel()
	shell := postgresShell(t)
	shell.Page("../../docs/releases.md")
	shell.Run(`$ grouplog tablets min-version two; grouplog tablets min-version; grouplog tablets min-version --none; grouplog tablets min-version
grouplog: "two" is not a version ...
2
`)
}

func TestPostgresGuide(t *testing.T) {
	t.Parallel()
	shell := postgresShell(t)
	shell.Page("../../docs/postgres.md")

	metrics := localcluster.FreeAddress(t)
	shell.Run(`$ until [ "$(psql -Atc 'SELECT active FROM pg_replication_slots')" != t ]; do sleep 0.1; done
$ psql -qc "UPDATE work_order SET status = 'open'; INSERT INTO work_order VALUES (18, '', 'red', false, 'open')"
$ grouplog token issue grouplog-postgres --read '*/*' --write '*/*' --out connector.json
$ grouplog postgres check utility.toml --profile connector.json --wait 1ms; echo $?
...grouplog: no connector is streaming, and ... of WAL wait for one: ...
1
$ grouplog postgres run utility.toml --profile connector.json --metrics ` + metrics + ` > connector.log 2>&1 &
$ grouplog postgres check utility.toml --wait 2m; echo $?
bad row  order  18  the region is empty
Records: 5. Lagging: 0. Drifted: 0. Bad rows: 1.
grouplog: some rows cannot be published...
1
$ curl -s http://` + metrics + `/metrics | grep -E '^grouplog_postgres_(active|bad_rows|lag_seconds|slot_bytes|failures_total) '
grouplog_postgres_active 1
grouplog_postgres_bad_rows 1
grouplog_postgres_failures_total ...
grouplog_postgres_lag_seconds ...
grouplog_postgres_slot_bytes ...
$ until grouplog status | grep connector; do sleep 0.1; done
The connector is ... s behind the database postgres.
$ psql -qc "DROP PUBLICATION grouplog"; wait $!; echo $?; tail -n 1 connector.log
1
grouplog: ...grouplog postgres resync...
$ grouplog postgres resync utility.toml
...Records published: 5.
Rows that cannot be published: 1. ...
$ grouplog rules remove order postgres > /dev/null; grouplog status | grep -ci connector
0
$ echo 'keep = 7' >> utility.toml; grouplog postgres init utility.toml
grouplog: utility.toml: line ...: there is no setting requests.keep
$ sed 's/^keep/keep_days/' utility.toml > short.toml; grouplog postgres init short.toml
grouplog: short.toml: keep_days must be from 31 to 3650
`)
}

func TestResyncWorksWhileARestoredClusterHoldsTabletsOff(t *testing.T) {
	t.Parallel()
	shell := postgresShell(t)
	shell.Run(`$ psql -qc 'CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1)'
$ printf '[[publish]]\ntable = "t"\ntype = "t"\nregion = "v"\ncolumns = ["v"]\n' > t.toml; grouplog postgres init t.toml && grouplog backup monday
...Records published: 1.
Wrote backup ...
$ psql -qc 'UPDATE t SET v = 2'
`)
	if err := shell.Kill(0); err != nil {
		t.Fatal(err)
	}
	old := shell.Member(0)
	restore := "$ grouplog restore monday " + old.Address + "/" + old.PeerAddress + " --dir restored --hold-tablets"
	shell.Run(restore + " --keys-only\n...Restoring backup ...\n")
	serveIn(t, shell, "restored/nodes/n1.json", "new")
	shell.Run(restore + `
...Tablets are held off. ...
$ export GROUPLOG_PROFILE=restored/operator.json; grouplog postgres run t.toml
...grouplog: the cluster has been restored from a backup, or may have forked: run ...grouplog postgres resync...
$ grouplog postgres resync t.toml && grouplog office list 1 t && grouplog office list 2 t
...Records published: 1.
1...{"v":2}
`)
}

func TestTheGuidesFunctionIsSafeToCopy(t *testing.T) {
	t.Parallel()
	shell := postgresShell(t)
	shell.Page("../../docs/postgres.md")
	shell.Run(`$ grouplog postgres run utility.toml > connector.log 2>&1 &
$ tablet() { grouplog device --profile $1.json --store $1.db "${@:2}"; }
$ show() { (tablet $1 sync $2/order $2/step; grouplog postgres check utility.toml; tablet $1 sync) > /dev/null; tablet $1 list $2 order; tablet $1 list $2 step; }
$ psql -qc "UPDATE work_order SET status = 'open'; INSERT INTO work_order VALUES (18, 'north', 'red', false, 'open')"
$ (show ana north; show ben crew-acme) > /dev/null; psql -qc "UPDATE work_order SET status = 'cancelled' WHERE id = 18"
$ tablet ana patch north order 18 status=onsite; tablet ben add crew-acme order 18 hours=40
$ tablet ben add crew-acme order 017 hours=1 --if phone=555-0142
$ (show ana north; show ben crew-acme) > /dev/null; psql -Atc "SELECT status, hours FROM work_order ORDER BY id" -c "SELECT count(code) FROM grouplog.request"
open|2
cancelled|0
4
$ grouplog postgres remove utility.toml; wait $!; grouplog status | grep -ci connector
...The connector is removed. ...
0
$ psql -qc "DROP SCHEMA grouplog CASCADE" 2> /dev/null; grouplog postgres resync utility.toml
...--old-requests keep...
$ grouplog postgres resync utility.toml --old-requests keep; psql -Atc "SELECT sum(hours) FROM work_order"
...Records published: ...
2
`)
}

func TestTheGuidesFunctionComparesValuesAndTakesAFormerCrewsHours(t *testing.T) {
	t.Parallel()
	shell := postgresShell(t)
	shell.Page("../../docs/postgres.md")
	shell.Run(`$ psql -q <<'EOF'
ALTER DATABASE postgres SET TimeZone = 'America/Chicago';
ALTER TABLE work_order ADD due timestamptz DEFAULT '2027-03-01 15:00+00', ADD lasts interval DEFAULT '90 min', ADD fee money DEFAULT 1200.5, ADD notes json;
UPDATE work_order SET status = 'open';
EOF
$ sed -i 's/"hours"\]/"hours", "due", "lasts", "fee"]/' utility.toml; grouplog postgres init utility.toml > /dev/null 2>&1
$ grouplog postgres run utility.toml > connector.log 2>&1 &
$ ben() { grouplog device --profile ben.json --store ben.db "$@"; }
$ settle() { (ben sync; grouplog postgres check utility.toml; ben sync) > /dev/null; psql -Atc "SELECT status, hours, (SELECT count(code) FROM grouplog.request) FROM work_order"; }
$ settle
open|2|1
$ ben patch crew-acme order 17 status=onsite --if due=2027-03-01T15:00:00+00:00 --if lasts=PT1H30M --if fee=1200.50; settle
onsite|2|1
$ ben patch crew-acme order 17 status=done --if due=2027-03-01T15:00:00+00:00; psql -qc "UPDATE work_order SET due = '2027-03-01 15:00-06'"; settle
onsite|2|2
$ ben add crew-acme order 17 hours=3; ben patch crew-acme order 17 status=done; psql -qc "UPDATE work_order SET crew = 'blue', contractor = false"; settle
onsite|5|3
$ retry() { psql -AtF ' ' -c "SELECT region, id FROM grouplog.request WHERE code IS NOT NULL ORDER BY decided DESC LIMIT 1" | xargs grouplog office retry-request; }
$ retry > /dev/null 2>&1; settle
onsite|5|4
$ psql -qc "UPDATE work_order SET crew = 'acme'"; until retry 2> /dev/null | grep applied; do :; done; settle; kill $!
applied  ...-3
done|5|4
$ grouplog audit | grep -c /retry
2
`)
}

func TestTheConnectorOutlastsRotations(t *testing.T) {
	t.Parallel()
	const steps = "for step in 1 2 3; do grouplog certs %s && grouplog certs wait; %s; done"
	const retire = `old=$(grouplog token keys | awk 'NR == 1 {print $2}'); grouplog token rotate-key && grouplog token retire-key $old`
	for name, story := range map[string]struct{ profile, rotation string }{
		"by its profile": {defaultProfile, fmt.Sprintf(steps+"; "+steps+"; %s", "rotate-ca", ":", "rotate-operator", ":", retire)},
		// Each new session begins with a heartbeat.
		"with an old copy of that": {"copy.json", fmt.Sprintf(steps+"; %s", "rotate-ca",
			`psql -c "SELECT pg_terminate_backend(active_pid, 60000) FROM pg_replication_slots"; publishes 1$step`, retire)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			postgresShell(t).Run(`$ psql -qc 'CREATE TABLE t (id int PRIMARY KEY)'; cp grouplog-cluster/operator.json copy.json
$ printf '[[publish]]\ntable = "t"\ntype = "t"\nregion = "id"\ncolumns = ["id"]\n' > t.toml; grouplog postgres init t.toml
...Records published: 0.
$ publishes() { psql -qc "INSERT INTO t VALUES ($1)"; timeout 60 sh -c "until grouplog office get $1 t $1; do sleep 0.1; done" > /dev/null 2>&1; }
$ grouplog postgres run t.toml --profile ` + story.profile + ` > connector.log 2>&1 &
$ publishes 1 && (` + story.rotation + `) > /dev/null 2>&1; echo $?
0
$ psql -qc "SELECT pg_terminate_backend(active_pid, 60000) FROM pg_replication_slots" > /dev/null; publishes 2 || tail -n 1 connector.log; kill $!
`)
		})
	}
}
