package connector

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/data/rules"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/server/rulebook"
)

// The connector's rules let only it write the published types. Their messages say which database's they are.

const (
	ruleName      = request.RuleName
	signature     = " (connector %x)."
	closedMessage = "PostgreSQL no longer takes edits from tablets"
)

func (s *session) signed(message string) string {
	return message + fmt.Sprintf(signature, s.state.Writer)
}

func (s *session) owns(rule *rules.Rule) bool {
	return rule != nil && signerOf(rule) == uint64(s.state.Writer)
}

// signerOf returns the writer that a rule's message names, or 0.
func signerOf(rule *rules.Rule) (writer uint64) {
	if at := strings.LastIndex(rule.Message, " ("); at >= 0 {
		_, _ = fmt.Sscanf(rule.Message[at:], signature, &writer) // an operator's rule of that name has none
	}
	return writer
}

func connectorsRules(ctx context.Context, operator *admin.Client) (connectorRules, error) {
	var all []rules.Rule
	err := operator.Call(ctx, http.MethodGet, rulebook.Path, nil, &all)
	byType := connectorRules{}
	for _, rule := range all {
		if rule.Name == ruleName {
			byType[rule.Type] = &rule
		}
	}
	return byType, err
}

func (s *session) addRules(ctx context.Context, operator *admin.Client, ruled connectorRules) error {
	m, isConnector := &s.state.Mapping, fmt.Sprintf("user == %q && device == %[1]q", Name)
	var all []rules.Rule
	for _, typ := range append(s.plan.TypeNames(), witnessType) {
		all = append(all, rules.Rule{
			Type: typ, Name: ruleName, Check: isConnector, Message: s.signed("These records come from PostgreSQL, and can be changed only there"), Computed: s.plan.Computed(typ),
		})
	}
	if m.Requests != nil {
		all = append(all, rules.Rule{
			Type: request.Type, Name: ruleName, Message: s.signed("A request must be its author's own, and cannot be changed"), Requested: m.Published(),
			Check: fmt.Sprintf("%s || old == null && new.author == user && region.startsWith(%q)", isConnector, request.RegionPrefix),
		})
	} else if m.Closed != nil {
		all = append(all, rules.Rule{Type: request.Type, Name: ruleName, Check: isConnector, Message: s.signed(closedMessage)})
	}
	for _, rule := range all {
		if rule.Type != witnessType { // which all databases share
			rule.ShutOut = s.formerOwners(ruled[rule.Type])
		}
		if err := operator.Call(ctx, http.MethodPost, rulebook.Path, rule, nil); err != nil {
			return fmt.Errorf("make the type %q read-only: %w", rule.Type, err)
		}
	}
	return nil
}

func removeRules(ctx context.Context, operator *admin.Client, types []string) error {
	for _, typ := range types {
		err := operator.Call(ctx, http.MethodPost, rulebook.RemovePath, rules.Rule{Type: typ, Name: ruleName}, nil)
		if err != nil && wire.RefusalFor(err).Code != wire.CodeNotFound {
			return err
		}
	}
	return nil
}
