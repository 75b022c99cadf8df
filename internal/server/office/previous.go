package office

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
)

// PreviousPath is the operator's route for the types whose changes have their previous values in the feed.
const PreviousPath = "/admin/v1/previous-values"

const previousPrefix = "office/previous/"

// PreviousSetting turns previous values on or off for a type.
type PreviousSetting struct {
	Type string `json:"type"`
	Keep bool   `json:"keep"`
}

// KeepPrevious reports whether a table's changes keep their previous values.
//
// It is off until an operator asks, since the leader must then read each record that is put or deleted, and the history holds
// the old values uncompressed. Turn it on for the types that a bridge to another system follows. See journal/feed.md.
func (s *Settings) KeepPrevious(t record.Table) bool {
	_, keep := s.cluster.Get(previousPrefix + t.Type)
	return keep
}

func (s *Settings) listPrevious(ctx context.Context, _ struct{}) ([]PreviousSetting, error) {
	err := s.cluster.Refresh(ctx)
	list := []PreviousSetting{}
	for _, key := range slices.Sorted(maps.Keys(s.cluster.List(previousPrefix))) {
		list = append(list, PreviousSetting{strings.TrimPrefix(key, previousPrefix), true})
	}
	return list, err
}

func (s *Settings) setPrevious(ctx context.Context, setting PreviousSetting) ([]PreviousSetting, error) {
	if err := record.CheckName("type", setting.Type); err != nil {
		return nil, wire.Refuse(wire.CodeMalformed, "%v", err)
	}
	var value json.RawMessage
	if setting.Keep {
		value = json.RawMessage("true")
	}
	if err := s.cluster.Set(ctx, previousPrefix+setting.Type, value); err != nil {
		return nil, err
	}
	return s.listPrevious(ctx, struct{}{})
}
