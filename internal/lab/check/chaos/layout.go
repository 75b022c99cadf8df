package chaos

import (
	"context"
	"net"
	"time"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/lab/check"
)

// Of three runs with restores, one has a port for operators, one has nodes at unequal distances, and one has both.

func (r *run) hasOperatorPorts() bool { return r.Restores && r.Seed%3 != 2 }

// distance is the time that bytes take to reach a node or to leave it. It makes the shards give a backup their snapshots at different moments.
func (r *run) distance(node int) time.Duration {
	if r.Sites {
		return siteDistances[r.site(node)]
	}
	if !r.Restores || r.Seed%3 == 0 {
		return 0
	}
	return []time.Duration{0, 10 * time.Millisecond, 50 * time.Millisecond}[node%3]
}

// distantAdmin returns an operator who is as far from each node as the other nodes are.
func (r *run) distantAdmin() (*admin.Client, error) {
	if r.Machines != nil { // their distances hold for every link
		return r.cluster.Admin(), nil
	}
	profile, distances := r.cluster.Profile(), map[string]time.Duration{}
	for node, address := range profile.Addresses {
		distances[address] = r.distance(node)
	}
	profile.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := check.DialTCP(ctx, address)
		if err != nil {
			return nil, err
		}
		return distantConn{conn, 2 * distances[address]}, nil
	}
	return admin.NewClient(profile)
}

type distantConn struct {
	net.Conn
	roundTrip time.Duration
}

func (c distantConn) Write(b []byte) (int, error) {
	time.Sleep(c.roundTrip)
	return c.Conn.Write(b)
}
