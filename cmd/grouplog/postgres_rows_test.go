package main

import (
	"os"
	"regexp"
	"testing"
)

func TestTheGuidesSharedRowsAndNeedsAndATypeThatWaits(t *testing.T) {
	t.Parallel()
	guide, err := os.ReadFile("../../docs/postgres.md")
	if err != nil {
		t.Fatal(err)
	}
	blocks := regexp.MustCompile("(?s)```toml\n(.*?)\n```").FindAllStringSubmatch(string(guide), -1)
	customers, needs := blocks[0][1], blocks[1][1]
	shell := postgresShell(t)
	shell.Page("../../docs/postgres.md")
	shell.Run(`$ psql -q <<'EOF'
CREATE TABLE customer (id int PRIMARY KEY, name text, phone text); INSERT INTO customer VALUES (1, 'Elm Bakery');
ALTER TABLE work_order ADD customer_id int DEFAULT 1, REPLICA IDENTITY FULL;
INSERT INTO work_order VALUES (18, 'north', 'red', false, 'open'), (19, 'north', 'blue', false, 'open');
EOF
$ cat > shared <<'EOF'
` + customers + `,
EOF
$ sed -i '0,/^related = \[/s//&\n/' utility.toml; sed -i '/^related = \[$/r shared' utility.toml; cat >> utility.toml <<'EOF'
` + needs + `
EOF
$ grouplog postgres init utility.toml > /dev/null 2>&1; grouplog postgres run utility.toml > connector.log 2>&1 &
$ grouplog token issue ana --read 'north/*' --read 'user-ana/_need' --out new.json
$ ana() { grouplog device --profile new.json --store new.db "$@"; }
$ ana sync user-ana/_need north/customer/shared > /dev/null; ana list north customer; ana list north order | sort
{"region":"north","type":"customer","id":"1","place":"shared",...}
{"region":"north","type":"order","id":"18",...}
{"region":"north","type":"order","id":"19",...}
$ psql -qc "ALTER TABLE customer RENAME phone TO old; ALTER TABLE customer ADD phone text"
$ until grouplog status | grep WAITING; do sleep 0.1; done
WAITING in the database postgres: type customer: ...another column has its name...
$ grouplog postgres check utility.toml --wait 1s; echo $?
waiting  customer  ...another column has its name...
grouplog: some types wait...
1
$ psql -qc "ALTER TABLE customer DROP old"; grouplog postgres check utility.toml --wait 2m; kill $!
Records: ... Drifted: 0. Bad rows: 0.
`)
}
