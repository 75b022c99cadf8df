package connector

import (
	"context"
	"fmt"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/server/office"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
	"github.com/grouplog/grouplog/proto/pb"
)

// greet returns the cluster's Hello.
func (s *session) greet(ctx context.Context) (*pb.Hello, error) {
	frames, err := wire.AppendFrame(nil, wire.SyncRequest, new(pb.SyncRequest))
	if err != nil {
		return nil, err
	}
	client := exchange.New(s.cluster)
	defer client.Close()
	for backoff := (exchange.Backoff{Patience: s.office.Patience}); ; {
		reply, err := client.Sync(ctx, frames)
		if err == nil {
			reply.Close()
			return reply.Hello, nil
		}
		if err := backoff.Wait(ctx, err); err != nil {
			return nil, fmt.Errorf("reach the cluster: %w", err)
		}
	}
}

func tablePath(t record.Table, more ...string) []string {
	return append([]string{"tables", t.Region, t.Type}, more...)
}

// getRecord returns nil if there is none.
func (s *session) getRecord(ctx context.Context, t record.Table, id string) (*office.Record, error) {
	var found office.Record
	err := s.office.Do(ctx, office.Call{Path: tablePath(t, "records", id)}, &found)
	if err == nil {
		return &found, nil
	}
	if wire.RefusalFor(err).Code == wire.CodeNotFound {
		return nil, nil
	}
	return nil, err
}

// eachPage visits a table's records in order of place.
func (s *session) eachPage(ctx context.Context, t record.Table, visit func([]office.Record) error) error {
	for page := new(office.Records); ; {
		call := office.Call{Path: tablePath(t, "records"), Query: map[string]string{"after": page.Next, "limit": "5000"}}
		page = new(office.Records)
		if err := s.office.Do(ctx, call, page); err != nil {
			return err
		}
		if err := visit(page.Records); err != nil || page.Next == "" {
			return err
		}
	}
}

// digest returns the sum of the hashes of a table's records, and their number.
func (s *session) digest(ctx context.Context, t record.Table) (sum, count uint64, err error) {
	var reply office.Groups
	err = s.office.Do(ctx, office.Call{Path: tablePath(t, "groups")}, &reply)
	for _, g := range reply.Groups {
		sum, count = sum+uint64(g.Digest), count+g.Count
	}
	return sum, count, err
}
