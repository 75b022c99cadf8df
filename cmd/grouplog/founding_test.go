package main

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/lab/doctest"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/server/backup"
)

// dieAtCommit founds a cluster of one node, from a backup if one is named. It leaves the folder as a command does that is killed
// just before its commit has been sent, or just after.
func dieAtCommit(t *testing.T, shell *doctest.Shell, folder, from string, sent bool) {
	t.Helper()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	home, patient := filepath.Dir(shell.Dir()), func(pki.Member, error) error { return nil }
	authority, err := pki.LoadAuthority(filepath.Join(home, folder))
	check(err)
	genesis, err := cluster.NewGenesis(authority)
	if from != "" {
		var b *backup.Backup
		b, err = backup.Open(filepath.Join(home, from))
		check(err)
		genesis, err = b.Genesis(authority)
		check(err)
		err = b.Load(t.Context(), authority, genesis, patient)
	}
	check(err)
	ctx, kill := context.WithCancel(t.Context())
	defer kill()
	path := filepath.Join(authority.Dir(), "authority.json")
	var left []byte
	authority.Dial = func(ctx context.Context, address string) (_ net.Conn, err error) {
		left, err = os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		if saved, _ := pki.LoadAuthority(authority.Dir()); saved.Committing && !sent {
			kill()
			return nil, context.Canceled
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	if err := cluster.Found(ctx, authority, genesis, patient); (err == nil) != sent {
		t.Fatalf("the founding ended with %v", err)
	}
	check(os.WriteFile(path, left, 0o600))
}

func TestARestoreThatIsKilledAtItsCommitCanBeRunAgain(t *testing.T) {
	t.Parallel()
	shell := doctest.New(t, localcluster.Options{Nodes: 1, Shards: 2})
	shell.Run(twoPhotos + "$ echo lost > list && grouplog restore monday " + newNode(t) + " --dir restored --keys-only > /dev/null\n")
	serveIn(t, shell, "restored/nodes/n1.json", "new")
	dieAtCommit(t, shell, "restored", "monday", true)
	shell.Run(fetchPhoto + `$ grouplog restore monday --dir restored --revoked list
...too late for this list of --revoked...
$ grouplog restore monday --dir restored && fetch 1 && fetch 2
Attachments restored: 2.
`)
}

func TestAnInitThatIsKilledAtItsCommitCanBeRunAgain(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ sent, emptied bool }{"before": {}, "after": {sent: true}, "emptied": {true, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			shell := doctest.New(t, localcluster.Options{Nodes: 1, Shards: 2})
			shell.Run("$ grouplog init " + newNode(t) + " --shards 2 --dir keys --keys-only > /dev/null\n")
			node := serveIn(t, shell, "keys/nodes/n1.json", "new")
			dieAtCommit(t, shell, "keys", "", c.sent)
			if !c.emptied {
				shell.Run("$ grouplog init --dir keys\n...Formed cluster ...\n$ grouplog init --dir keys\n...has already been formed...\n")
				return
			}
			_ = node.Process.Kill()
			_, _ = node.Process.Wait()
			shell.Run("$ rm -rf new mark\n")
			serveIn(t, shell, "keys/nodes/n1.json", "new")
			shell.Run("$ grouplog init --dir keys\n...may have been formed before that...\n")
		})
	}
}
