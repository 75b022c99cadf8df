package main

import (
	"testing"

	"github.com/grouplog/grouplog/internal/lab/doctest"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
)

// The first page does not fit the pipe, so the list waits while two records change places.
func TestAListHasEachRecordOnceThoughPlacesChange(t *testing.T) {
	t.Parallel()
	doctest.New(t, localcluster.Options{Nodes: 1}).Run(`$ { echo id,at,text; for n in $(seq -w 2500); do printf '%s,f%s,%0300d\n' $n $n 0; done; } > poles.csv
$ grouplog import poles.csv --type pole --id id --region east --place-column at > /dev/null
$ shift_to() { grouplog office patch east pole $1 '{}' --place $2 > /dev/null; }
$ grouplog office list east pole | { read -r first; echo "$first"; shift_to 2400 a; shift_to 0002 z; cat; } > list.txt
$ for id in 2400 0002 '....'; do grep -c "^$id " list.txt; done
1
1
2500
`)
}
