package cluster

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"
)

const (
	connectorPrefix = "postgres/connector/"
	// RulesPrefix and a type name the setting that lists that type's rules.
	RulesPrefix = "rules/"

	// connectorNotePeriod spares the meta shard a write for each heartbeat.
	connectorNotePeriod = 15 * time.Second
	connectorPatience   = time.Minute
	// connectorLagStep is the change of a lag that is noted sooner.
	connectorLagStep = 5 * time.Second
	// These bound what is kept of a report.
	maxWaits, maxWaitLength = 20, 400
)

// ConnectorReport is what a connector to PostgreSQL says of itself.
type ConnectorReport struct {
	ID       string `json:"id"` // the same for all of a database's
	Database string `json:"database"`
	// Type is one that it publishes. Once that has no rules, the connector has been removed.
	Type string `json:"type"`
	// LagSeconds is the greater of the next two: the ages of the oldest change that is not published, and of the oldest request without a verdict.
	LagSeconds        float64 `json:"lag_seconds"`
	RowLagSeconds     float64 `json:"row_lag_seconds,omitzero"`
	RequestLagSeconds float64 `json:"request_lag_seconds,omitzero"`
	// Waits says what cannot go on and why, each as "requests: CAUSE" or the like.
	Waits []string `json:"waits,omitempty"`
	// ErasedThrough is the number up to which erasures have left the connector's tables.
	ErasedThrough uint64 `json:"erased_through,omitzero"`
}

// ConnectorStatus is a database's last report.
type ConnectorStatus struct {
	ConnectorReport
	Heard  time.Time `json:"heard"`
	Late   bool      `json:"late,omitempty"`
	Silent bool      `json:"silent,omitempty"`
}

// NoteConnector keeps a report for the status, unless it has a recent one that says much the same.
func (c *Cluster) NoteConnector(ctx context.Context, report ConnectorReport) error {
	report.Waits = slices.Clone(report.Waits[:min(len(report.Waits), maxWaits)])
	for i, wait := range report.Waits {
		report.Waits[i] = fmt.Sprintf("%.*s", maxWaitLength, wait)
	}
	next := ConnectorStatus{ConnectorReport: report, Heard: c.Now().UTC(), Late: report.LagSeconds > connectorPatience.Seconds()}
	return UpdateJSON(ctx, c, connectorPrefix+fmt.Sprintf("%.64s", report.ID), func(last *ConnectorStatus) error {
		if next.Heard.Sub(last.Heard).Abs() > connectorNotePeriod || next.Late != last.Late || next.differs(last.ConnectorReport) {
			*last = next
		}
		return nil
	})
}

func (r ConnectorReport) differs(last ConnectorReport) bool {
	step := max(math.Abs(r.LagSeconds-last.LagSeconds), math.Abs(r.RequestLagSeconds-last.RequestLagSeconds), math.Abs(r.RowLagSeconds-last.RowLagSeconds))
	return r.Type != last.Type || r.ErasedThrough != last.ErasedThrough || step > connectorLagStep.Seconds() || !slices.Equal(r.Waits, last.Waits)
}

func (c *Cluster) connectors() (all []ConnectorStatus) {
	stored := c.List(connectorPrefix)
	for _, key := range slices.Sorted(maps.Keys(stored)) {
		var s ConnectorStatus
		_ = json.Unmarshal(stored[key], &s) // one that cannot be read names no type
		if _, ruled := c.Get(RulesPrefix + s.Type); ruled {
			all = append(all, s.asOf(c.Now()))
		}
	}
	return all
}

// asOf counts the time since the last report as lag, once the next is overdue. A connector that has lost PostgreSQL sends none.
func (s ConnectorStatus) asOf(now time.Time) ConnectorStatus {
	silence := now.Sub(s.Heard)
	if silence > connectorNotePeriod*4/3 {
		s.LagSeconds += silence.Seconds()
		s.RowLagSeconds += silence.Seconds()
		s.RequestLagSeconds += silence.Seconds()
	}
	s.Silent = silence > connectorPatience
	return s
}
