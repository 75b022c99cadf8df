package office

import (
	"context"
	"errors"

	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/internal/server/rulebook"
	"github.com/grouplog/grouplog/proto/pb"
)

// ConnectorDevice is the device that the token of a connector to PostgreSQL must name.
const ConnectorDevice = "grouplog-postgres"

// Heartbeat comes from a connector. Only the one that is publishing gives a report.
type Heartbeat struct {
	Report    *cluster.ConnectorReport `json:"report,omitzero"`
	Writer    int64                    `json:"writer,omitzero"`    // whose testimony is wanted
	Testimony cluster.Testimony        `json:"testimony,omitzero"` // and what to raise that to
}

// Health answers a Heartbeat.
type Health struct {
	Epoch       uint64            `json:"epoch"`
	Shards      int               `json:"shards"` // that regions hash to
	Unavailable []replica.ShardID `json:"unavailable"`
	Testimony   cluster.Testimony `json:"testimony,omitzero"`
	Rehearsal   bool              `json:"rehearsal,omitzero"`
	Authorities [][]byte          `json:"authorities,omitzero"` // as a tablet is told them
	Rules       map[string]string `json:"rules,omitzero"`       // by type, the message of a connector's rule, which says whose that is
	// TakesDetails says that every node reads all of a report's members.
	TakesDetails bool `json:"takes_details,omitzero"`
	// Erasures are those of rows that come after the report's number, up to ErasedThrough.
	Erasures      []*pb.Erasure `json:"erasures,omitzero"`
	ErasedThrough uint64        `json:"erased_through,omitzero"`
}

func (s *Server) takeHeartbeat(ctx context.Context, r *request) (any, error) {
	if r.grant.Device != ConnectorDevice || !readsAll(r.grant) {
		return nil, wire.Refuse(wire.CodeForbidden, "the connector's token must be issued to %s, and read */*", ConnectorDevice)
	}
	var beat Heartbeat
	if err := r.decode(&beat); err != nil {
		return nil, err
	}
	if report := beat.Report; report != nil {
		if err := errors.Join(record.CheckName("database", report.Database), record.CheckName("type", report.Type)); err != nil {
			return nil, wire.Refuse(wire.CodeMalformed, "%v", err)
		}
		if err := s.cluster.NoteConnector(ctx, *report); err != nil {
			return nil, err
		}
	}
	if err := s.cluster.Refresh(ctx); err != nil { // a connector may start right after its rules have been made
		return nil, err
	}
	testimony, err := s.cluster.Testify(ctx, beat.Writer, beat.Testimony)
	if err != nil {
		return nil, err
	}
	health, shards := Health{Epoch: s.epoch(), Shards: s.cluster.Charter().Shards, Testimony: testimony, Rehearsal: s.cluster.IsRehearsal()}, s.router.Shards()
	health.Authorities, health.Rules = s.cluster.Identity().Authorities, rulebook.ConnectorMessages(s.cluster)
	health.TakesDetails = s.cluster.AtLeast(7)
	if beat.Report != nil {
		health.tellErasures(s.cluster.Erasures().After(beat.Report.ErasedThrough))
	}
	_, failures := s.heads(ctx, shards)
	for i, failure := range failures {
		if failure != nil {
			health.Unavailable = append(health.Unavailable, shards[i])
		}
	}
	return health, nil
}

func (h *Health) tellErasures(news []*pb.Erasure) {
	const most = 10_000
	for i := 0; i < len(news) && len(h.Erasures) < most; i++ {
		h.ErasedThrough = news[i].Number
		if news[i].Published {
			h.Erasures = append(h.Erasures, news[i])
		}
	}
}
