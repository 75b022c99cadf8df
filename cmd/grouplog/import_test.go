package main

import (
	"testing"

	"github.com/grouplog/grouplog/internal/lab/doctest"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
)

// importTools gives load its rows as arguments, and where lists every record. A slow import's progress is left out.
const importTools = `$ load() { printf '%s\n' id,area,status,note $1 | grouplog import - --type order --region-column area "${@:2}" 2>&1 | grep -Ev '^(regions|[0-9]+ rows read)'; }
$ where() { grouplog export --format csv 2> /dev/null | tail -n +2 | cut -d, -f1,3,7- | sort | paste -sd' '; }
`

func TestAnImportRevivesNoDeletedRecord(t *testing.T) {
	t.Parallel()
	doctest.New(t, localcluster.Options{Nodes: 1}).Run(importTools + `$ for id in 1 2; do grouplog office put north order $id '{"status":"open"}'; done > /dev/null
$ grouplog export all.jsonl > /dev/null 2>&1 && grouplog office delete north order 1 > /dev/null && grouplog office delete north order 2 > /dev/null
$ grouplog import all.jsonl
2 rows: 0 written, 0 unchanged, 2 kept as others have edited them, 0 rejected...
$ load 1,north,open,
1 rows: 0 written, ...
$ load 2,south,open, --ids unique
line 2: its record was deleted in the region "north": --overwrite brings it back...
$ where
$ grouplog import all.jsonl --overwrite
2 rows: 2 written, ...
`)
}

func TestARowWhoseRegionHasChangedMakesNoSecondRecord(t *testing.T) {
	t.Parallel()
	doctest.New(t, localcluster.Options{Nodes: 1}).Run(importTools + `$ load '1,north,open,a 2,north,open,b'
2 rows: 2 written, 0 unchanged, 0 rejected
$ grouplog office patch north order 1 '{"note":"edited"}' > /dev/null
$ load '1,south,done,a 2,north,open,b 3,south,open,c'
line 2: the id "1" is in the region "north": give --ids unique if the row is that record, or --ids per-region if it is another
3 rows: 1 written, 1 unchanged, 1 rejected
grouplog: 1 of 3 rows were rejected
$ load 1,south,done,a --ids unique; where
1 rows: 1 written, 0 unchanged, 1 moved from other regions, 0 rejected
north,2,2,b,open south,1,1,edited,done south,3,3,c,open
$ load 1,north,open,a
line 2: the id "1" is in the region "south": ...
$ load 1,north,open,a --ids unique; where
1 rows: 1 written, 0 unchanged, 1 moved from other regions, 0 rejected
north,1,1,edited,open north,2,2,b,open south,3,3,c,open
$ grouplog office move north order 2 west > /dev/null
$ load 2,north,open,b --ids unique
1 rows: 0 written, 0 unchanged, 1 kept as others have edited them, 0 rejected
$ load 2,south,open,b --ids unique
line 2: another writer has moved its record to the region "west": ...
$ load 2,west,done,b --ids unique
1 rows: 1 written, 0 unchanged, 0 rejected
$ load '3,east,open,x 3,south,open,c'; load 3,west,open,y; load 1,east,open,z --ids per-region
2 rows: 1 written, 1 unchanged, 0 rejected
1 rows: 1 written, 0 unchanged, 0 rejected
1 rows: 1 written, 0 unchanged, 0 rejected
$ where
east,1,1,z,open east,3,3,x,open north,1,1,edited,open south,3,3,c,open west,2,2,b,done west,3,3,y,open
`)
}

func TestARowReplacesNoRecordThatWasMovedToItsID(t *testing.T) {
	t.Parallel()
	doctest.New(t, localcluster.Options{Nodes: 1}).Run(importTools + `$ load '7,east,open,wood 8,east,open,steel' > /dev/null
$ for id in 7 8; do grouplog office move east order $id west; done > /dev/null
$ for flags in '' '--ids per-region'; do load '7,east,open,wood 7,west,open,concrete' $flags | head -1; done
line 3: ...another writer has moved a record with this id to the region...
line 3: ...another writer has moved a record with this id to the region...
$ load 8,west,open,steel; load 8,west,done,steel; where
1 rows: 1 written, 0 unchanged, 0 rejected
1 rows: 1 written, 0 unchanged, 0 rejected
west,7,7,wood,open west,8,8,steel,done
`)
}

func TestARowUndoesNoMove(t *testing.T) {
	t.Parallel()
	doctest.New(t, localcluster.Options{Nodes: 1}).Run(importTools + `$ load 1,east,open,a > /dev/null; grouplog office put east order 2 '{}' > /dev/null
$ for id in 1 2; do grouplog office move east order $id west; done > /dev/null; load 1,west,open,a --ids unique
1 rows: 1 written, 0 unchanged, 0 rejected
$ load '1,east,open,a 2,north,open,b' --ids unique | tail -1
grouplog: 2 of 2 rows were rejected
$ grouplog office move west order 1 north > /dev/null; load 1,west,open,a --ids unique --overwrite
1 rows: 0 written, 1 unchanged, 1 moved from other regions, 0 rejected
$ grouplog export one.csv > /dev/null 2>&1; sed -i '2s/^west/south/' one.csv; grouplog import one.csv --ids unique | head -1
2 rows: 0 written, 2 unchanged, 1 moved from other regions, 0 rejected
$ grouplog office move south order 1 west > /dev/null; grouplog import one.csv --ids unique 2>&1 | tail -1
grouplog: 1 of 2 rows were rejected
`)
}

func TestAnExportChangesOnlyItsEditedCells(t *testing.T) {
	t.Parallel()
	doctest.New(t, localcluster.Options{Nodes: 1}).Run(importTools + `$ load '1,north,open, 2,north,open, 3,north,open,' > /dev/null
$ for id in 1 2 3; do grouplog office patch north order $id '{"status":"done","note":"dog"}'; done > /dev/null
$ grouplog export all.csv > /dev/null 2>&1; grouplog office patch north order 1 '{"status":"open"}' > /dev/null
$ sed '3s/,dog,/,,/' all.csv | grouplog import - | head -1
3 rows: 1 written, 1 unchanged, 1 kept as others have edited them, 0 rejected
$ sed '4s/,done/,closed/' all.csv | cut -d, -f1-7,9 | grouplog import - > /dev/null; where
north,1,1,dog,open north,2,2,,done north,3,3,dog,closed
$ grouplog export all.csv > /dev/null 2>&1; sed -i '4s/^north/south/' all.csv; grouplog import all.csv --ids unique --overwrite | head -1
3 rows: 0 written, 3 unchanged, 1 moved from other regions, 0 rejected
$ load '1,north,open, 2,north,open, 3,north,open,' --ids unique; where
3 rows: 0 written, 0 unchanged, 3 kept as others have edited them, 0 rejected
north,1,1,dog,open north,2,2,,done south,3,3,dog,closed
`)
}

func TestALargeFileIsCheckedForRowsThatChangedRegion(t *testing.T) {
	t.Parallel()
	doctest.New(t, localcluster.Options{Nodes: 1}).Run(`$ rows() { echo id,area; seq 60000 | awk -v moved=$1 '{ print "order-" $1 ",r" ($1 + ($1 % 20000 == moved)) % 7 }'; }
$ rows -1 | grouplog import - --type order --region-column area 2> /dev/null
60000 rows: 60000 written, ...
$ rows 1 | grouplog import - --type order --region-column area --ids unique 2> /dev/null
60000 rows: 3 written, 59997 unchanged, 3 moved from other regions, 0 rejected...
`)
}

func TestARowReplacesNoTechniciansRecordThatWasMovedToItsID(t *testing.T) {
	t.Parallel()
	doctest.New(t, localcluster.Options{Nodes: 1}).Run(importTools + `$ grouplog office put east order 7 '{"status":"open","note":"wood"}' > /dev/null
$ grouplog office move east order 7 west > /dev/null
$ for status in open scrapped; do load 7,west,$status,concrete --ids per-region | head -1; done; where
line 2: ...another writer has moved a record with this id to the region...
line 2: ...another writer has moved a record with this id to the region...
west,7,open
`)
}

func TestARejectedRowMovesNothing(t *testing.T) {
	t.Parallel()
	doctest.New(t, localcluster.Options{Nodes: 1}).Run(importTools + `$ grouplog rules add order status --check 'new == null || new.status != "lost"' --message 'Nothing is lost.' > /dev/null
$ grouplog rules add order south --check 'region != "south"' --message 'South is closed.' > /dev/null
$ until ! grouplog office put south order 0 '{"status":"open"}'; do grouplog office delete south order 0; done > /dev/null 2>&1; listed=$(grouplog office refused)
$ load '1,east,open,a 2,east,open,b' > /dev/null
$ load '1,west,lost,a' --ids unique | head -2; load 2,south,open,b --ids unique | head -1; where
line 2: ...Nothing is lost.
1 rows: 0 written, 0 unchanged, 1 rejected
line 2: ...South is closed.
east,1,1,a,open east,2,2,b,open
$ diff <(echo "$listed") <(grouplog office refused)
$ load 1,west,done,a --ids unique; where
1 rows: 1 written, 0 unchanged, 1 moved from other regions, 0 rejected
east,2,2,b,open west,1,1,a,done
`)
}

func TestAnImportLooksWhereverItsTokenMayRead(t *testing.T) {
	t.Parallel()
	doctest.New(t, localcluster.Options{Nodes: 1}).Run(importTools + `$ load 1,east,open,a > /dev/null
$ grouplog token issue clerk --read '*/*' --write 'west/*' --out clerk.json > /dev/null 2>&1
$ load 1,west,open,a --profile clerk.json | head -1; where
line 2: the id "1" is in the region "east"...
east,1,1,a,open
$ grouplog token issue blind --write 'west/*' --out blind.json > /dev/null 2>&1; load 2,west,open,a --profile blind.json | head -1
1 rows: 1 written, ...
`)
}

func TestARowWithSeparateAccentsMovesTheRecordOfTheComposedID(t *testing.T) {
	t.Parallel()
	doctest.New(t, localcluster.Options{Nodes: 1}).Run(importTools + `$ load $'\xc3\xa9,east,open,a' > /dev/null
$ load $'e\xcc\x81,west,done,a' --ids unique; where | cut -d, -f1,2,5-
1 rows: 1 written, 0 unchanged, 1 moved from other regions, 0 rejected
west,é,done
`)
}

func TestARowAndItsMoveAreOneChange(t *testing.T) {
	t.Parallel()
	doctest.New(t, localcluster.Options{Nodes: 1}).Run(importTools + `$ grouplog rules add order own --check 'new == null || new.area == region' --message 'Not here.' > /dev/null
$ until ! grouplog office put south order 0 '{"area":"east"}'; do grouplog office delete south order 0; done > /dev/null 2>&1
$ load 1,east,open,a > /dev/null && grouplog office patch east order 1 '{"status":"done"}' > /dev/null
$ load 1,west,lost,b --ids unique | head -1; where
1 rows: 1 written, ...1 moved from other regions...1 ...conflict...
west,1,1,b,done
`)
}

// The rule refuses the move without its row. The file's first record goes, so only the row's own reference can give it.
func TestARowThatAddsAFileAndItsMoveAreOneChange(t *testing.T) {
	t.Parallel()
	doctest.New(t, localcluster.Options{Nodes: 1}).Run(`$ load() { echo "$1" | grouplog import - --type order --region-column area --ids unique 2>&1 | grep -Ev '^(regions|[0-9]+ rows read)'; }
$ grouplog rules add order own --check 'new == null || new.area == region' --message 'Not here.' > /dev/null
$ until ! grouplog office put south order 0 '{"area":"east"}'; do grouplog office delete south order 0; done > /dev/null 2>&1
$ load '{"id":"1","area":"east"}' > /dev/null && grouplog office put north pole 1 '{}' > /dev/null
$ echo leaning > photo && grouplog office attach north pole 1 photo photo > /dev/null
$ load '{"id":"1","area":"west","photo":{"$file":"'$(sha256sum < photo | cut -c -64)'","size":8}}'
1 rows: 1 written, ...1 moved from other regions...
$ grouplog office delete north pole 1 > /dev/null && grouplog office fetch west order 1 photo --out copy > /dev/null && cat copy
leaning
`)
}

func TestTheListOfConflictsHasTheCellsThatAMovedRecordsRowHasEmptied(t *testing.T) {
	t.Parallel()
	doctest.New(t, localcluster.Options{Nodes: 1}).Run(importTools + `$ load 1,east,open,a > /dev/null && grouplog office move east order 1 west > /dev/null
$ load 1,east,,b > /dev/null; grouplog office conflicts --json | grep -c status
1
`)
}

func TestADeletedColumnChangesNothingInARecordThatAnExportHasMade(t *testing.T) {
	t.Parallel()
	doctest.New(t, localcluster.Options{Nodes: 1}).Run(importTools + `$ load 1,east,open,a > /dev/null && grouplog export --format csv | grouplog import - --type copy > /dev/null
$ grouplog export --type copy --format csv | sed 's/,[^,]*$//' | grouplog import - | head -1
1 rows: 0 written, ...
$ grouplog office conflicts --json | grep -c status
0
`)
}
