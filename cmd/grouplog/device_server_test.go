package main

import (
	"fmt"
	"net"
	"sync/atomic"
	"testing"

	"github.com/grouplog/grouplog/internal/lab/doctest"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
)

// The server that is named hangs up, so the sync also has to go on to the node that the store has learned.
func TestADeviceTriesTheNamedServerBeforeThoseThatItHasLearned(t *testing.T) {
	t.Parallel()
	named, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer named.Close()
	var tried atomic.Bool
	go func() {
		for conn, err := named.Accept(); err == nil; conn, err = named.Accept() {
			tried.Store(true)
			conn.Close()
		}
	}()
	doctest.New(t, localcluster.Options{Nodes: 1}).Run(fmt.Sprintf(`$ grouplog token issue ana --read '*/*' --out ana.json > /dev/null 2>&1
$ ana() { grouplog device --profile ana.json --store ana.db "$@" > /dev/null 2>&1; }
$ ana sync north/order && ana sync --server %s && echo synced
synced
`, named.Addr()))
	if !tried.Load() {
		t.Error("the named server was not tried")
	}
}
