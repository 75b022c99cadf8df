// Package regroup keeps each table's groups at good boundaries. It samples what devices need, runs the loop that
// splits and merges, and serves the operator's routes. The cost model is in package costmodel.
package regroup

import (
	"time"

	"github.com/grouplog/grouplog/internal/data/costmodel"
	"github.com/grouplog/grouplog/internal/format/record"
)

// Scope selects tables. An empty region or type matches all.
type Scope struct {
	Region string `json:"region,omitempty"`
	Type   string `json:"type,omitempty"`
}

// Target names the group that holds the start of a place, or one record if ID is set.
type Target struct {
	Region string `json:"region"`
	Type   string `json:"type"`
	Place  string `json:"place"`
	ID     string `json:"id,omitempty"`
}

// Order asks for one split or merge.
type Order struct {
	Target
	// Request is chosen by the caller. Orders to one table with the same Request act once.
	Request string `json:"request"`
	// Group, if set, names the group by its number, in place of Place and ID. The order is refused if that group has closed.
	Group record.GroupID `json:"group,omitempty"`
	// With, if set in a merge, is the neighbour's number. The default is the one that costs least.
	With record.GroupID `json:"with,omitempty"`
}

// Bound is a boundary between groups, as text: the start of a place, or an id within it.
type Bound struct {
	Place string `json:"place"`
	ID    string `json:"id,omitempty"`
}

// Outcome tells which boundary an Order made or removed.
type Outcome struct {
	Boundary Bound `json:"boundary"`
	// Repeated reports that an earlier try of the same request had done the work.
	Repeated bool `json:"repeated"`
}

// AdviceRequest asks for the layout that the model would choose.
type AdviceRequest struct {
	Scope
	Apply bool `json:"apply,omitempty"`
	// TrustSample takes the sample for the whole fleet, however short a time it covers, and so allows every merge.
	TrustSample bool `json:"trust_sample,omitempty"`
	// Limit is how many tables to describe, those that save most first. The totals cover all.
	Limit int `json:"limit,omitempty"`
}

// Comparison sets the advised layout beside the present one.
type Comparison struct {
	// Syncs counts the sampled requests, one for each table that a sync asked for. Old ones count for less.
	Syncs   float64            `json:"syncs"`
	Present costmodel.Forecast `json:"present"`
	Advised costmodel.Forecast `json:"advised"`
}

// TableAdvice is the advice for one table.
type TableAdvice struct {
	Region string `json:"region"`
	Type   string `json:"type"`
	Comparison
	Cuts  []Bound `json:"cuts"`
	Joins []Bound `json:"joins"`
}

// Advice answers an AdviceRequest. Its totals cover every table in scope.
type Advice struct {
	Comparison
	Examined int           `json:"tables_examined"`
	Changed  int           `json:"tables_changed"`
	Applied  bool          `json:"applied"`
	Tables   []TableAdvice `json:"tables"`
}

// The orders of a listing. Each but SortKey puts the largest first.
const (
	SortKey         = "key"
	SortSize        = "size"
	SortWrites      = "writes"
	SortSubscribers = "subscribers"
	SortWaste       = "waste"
)

// ListRequest asks for the first Limit groups in some order.
type ListRequest struct {
	Scope
	Sort  string `json:"sort,omitempty"`
	Limit int    `json:"limit,omitempty"`
}

// GroupInfo describes one live group.
type GroupInfo struct {
	Region string         `json:"region"`
	Type   string         `json:"type"`
	Group  record.GroupID `json:"group"`
	// Index counts the groups before it in its table.
	Index int `json:"index"`
	// Low is included and High is not. Nil is the table's start or end.
	Low       *Bound         `json:"low"`
	High      *Bound         `json:"high"`
	Version   record.Version `json:"version"`
	Records   uint64         `json:"records"`
	Bytes     uint64         `json:"bytes"`
	WriteRate float64        `json:"write_bytes_per_s"`
	// Subscribers counts the sampled syncs that asked for the group, and Wasted the bytes that they did not need.
	Subscribers float64 `json:"subscribers"`
	Wasted      float64 `json:"wasted_bytes"`
	Pinned      bool    `json:"pinned"`
}

// Listing answers a ListRequest.
type Listing struct {
	// Total counts the groups in scope, listed or not.
	Total  int         `json:"total"`
	Frozen bool        `json:"frozen"`
	Groups []GroupInfo `json:"groups"`
}

// Totals count the boundaries ever made and removed, by the operator and by the server. They survive restarts.
type Totals struct {
	Splits uint64 `json:"splits"`
	Merges uint64 `json:"merges"`
}

// Policy is the operator's settings for the loop. The zero Policy is the default.
type Policy struct {
	// Frozen stops the server from splitting and merging by itself.
	Frozen bool `json:"frozen"`
	// Settle is how long a new group is left unmerged, and a merged one unsplit unless it is too large.
	Settle time.Duration `json:"settle_ns"`
	// Watch is how long a table's syncs must have been sampled before a boundary between places may go.
	Watch time.Duration `json:"watch_ns"`
}

// PolicyChange sets the fields of Policy that are not nil.
type PolicyChange struct {
	Frozen *bool          `json:"frozen,omitempty"`
	Settle *time.Duration `json:"settle_ns,omitempty"`
	Watch  *time.Duration `json:"watch_ns,omitempty"`
}
