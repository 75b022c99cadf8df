package exchange

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/proto/pb"
)

// A node that is full, is stopping or is no longer the best for a device refers its live reply to others. The client connects to one
// while it goes on reading, and only then leaves. If it reaches none, it stays for as long as the node lets it.

// ErrReferred is in the LinkError that ends such a reply. It is no failure, and the next request has its connection ready.
var ErrReferred = errors.New("the node has referred the device to another")

const referralPatience = 5 * time.Second

// followsReferrals is false for a client that has its own order of nodes, or no hold on its connections.
func (c *Client) followsReferrals() bool {
	return !c.options.OnlyAddresses && !c.options.PreferAddresses && !WholeRequests
}

// A referral is the attempt to reach another node.
type referral struct {
	cancel  context.CancelFunc
	done    chan struct{}
	reached string // set before done is closed
}

func (b *Body) follow(payload []byte) {
	var to pb.Referral
	if proto.Unmarshal(payload, &to) != nil || len(to.Addresses) == 0 || b.referral != nil && b.referral.mayArrive() {
		return
	}
	ctx, cancel := context.WithCancel(b.ctx)
	r := &referral{cancel: cancel, done: make(chan struct{})}
	b.referral = r
	go func() {
		defer close(r.done)
		defer cancel()
		if conn, err := b.client.connect(ctx, to.Addresses, referralPatience, 0); err == nil {
			r.reached = conn.address
			b.client.add(conn.address)
			b.client.options.Pool.put(conn)
		}
	}()
}

// mayArrive is false once the attempt has failed.
func (r *referral) mayArrive() bool {
	select {
	case <-r.done:
		return r.reached != ""
	default:
		return true
	}
}

// leaveOnArrival closes the connection as soon as the next is ready, unless a round has begun by then.
func (b *Body) leaveOnArrival(r *referral, begun <-chan struct{}) {
	select {
	case <-begun:
	case <-r.done:
		if r.reached != "" {
			b.conn.close()
		}
	}
}

// referred is called as a reply ends. It waits for any referral, and returns nil unless that has reached a node.
func (b *Body) referred() error {
	if b.referral == nil || b.leaving.Load() {
		return nil
	}
	<-b.referral.done
	if b.referral.reached == "" || b.ctx.Err() != nil {
		return nil
	}
	b.Avoid()
	b.client.Prefer(b.referral.reached)
	return &LinkError{Address: b.conn.address, Err: ErrReferred, Replaced: true}
}

// add makes a node known that may have joined since the client last heard the list.
func (c *Client) add(address string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !slices.Contains(c.addresses, address) {
		c.addresses = append(c.addresses, address)
	}
}
