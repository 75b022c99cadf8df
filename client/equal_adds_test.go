package client_test

import (
	"errors"
	"testing"

	"github.com/ncruces/go-sqlite3"
)

func TestACopysEqualAddOfTheSameMillisecondDoesNotHideOnesOwn(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	ana := configFor(site, "ana")
	original := newApp(t, ana, north).sync()
	clone := original.clone(ana)
	for _, a := range []*app{reopen(t, original.path, ana), clone} {
		must(t, a.apply(addHours(5)).Close())
		conn, err := sqlite3.Open(a.path)
		must(t, err)
		must(t, errors.Join(conn.Exec("UPDATE edits SET time_ms = 1800000000000"), conn.Close()))
	}
	reopen(t, original.path, ana).sync()
	clone = reopen(t, clone.path, readerOf(t, site, "ben")).download(north)
	clone.want(seventeen, `pending p {"hours":20}`)
	clone.as(ana).sync().wantProblems(heldAdd)
}
