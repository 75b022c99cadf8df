// Package rules compiles and evaluates the operator's rules: CEL expressions that every change to a record of some type must satisfy.
// It is pure. docs/rules.md describes the language as users see it.
package rules

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/ext"
	"cel.dev/cel-go/interpreter"

	"github.com/grouplog/grouplog/internal/format/record"
)

// Limits on rules.
const (
	MaxPerType      = 32
	MaxCheckBytes   = 2048
	MaxMessageBytes = 400
	maxNameBytes    = 64
)

// Rule is a condition on the changes to one type's records.
type Rule struct {
	Type    string `json:"type"`
	Name    string `json:"name"`
	Check   string `json:"check"`
	Message string `json:"message"` // what the writer of a refused edit is told
	// Requested is set on the connector's rule of requests: the types whose edits tablets are to send as such.
	Requested []string `json:"requested,omitempty"`
	// Computed is set on a connector's rule: the type's fields whose expressions may hide something from some audience.
	Computed []string `json:"computed,omitempty"`
	// ShutOut is set on a connector's rule: the numbers of the writers that have had the type before, whose edits it refuses.
	ShutOut []uint64 `json:"shut_out,omitempty"`
}

// Set is one type's rules, compiled. It may be used concurrently.
type Set struct{ rules []compiled }

// Computes reports whether a field is among Rule.Computed. The set may be nil.
func (s *Set) Computes(field string) bool {
	return s != nil && slices.ContainsFunc(s.rules, func(rule compiled) bool { return slices.Contains(rule.Computed, field) })
}

type compiled struct {
	Rule
	// Counting costs makes a rule several times slower. So a rule without loops runs uncounted on small records, where its own length bounds it.
	counted, uncounted cel.Program
}

var environment = sync.OnceValues(func() (*cel.Env, error) {
	return cel.NewEnv(
		cel.Variable("old", cel.DynType), cel.Variable("new", cel.DynType), cel.Variable("changed", cel.ListType(cel.StringType)),
		cel.Variable("claims", cel.MapType(cel.StringType, cel.DynType)), cel.Variable("user", cel.StringType), cel.Variable("device", cel.StringType),
		cel.Variable("id", cel.StringType), cel.Variable("region", cel.StringType), cel.Variable("old_region", cel.StringType),
		cel.Variable("place", cel.StringType), cel.Variable("old_place", cel.StringType),
		cel.CrossTypeNumericComparisons(true), cel.OptionalTypes(), ext.Strings(),
		cel.ASTValidators(cel.ValidateRegexLiterals(), cel.ValidateDurationLiterals(), cel.ValidateTimestampLiterals()),
	)
})

// Compile checks rules and prepares them. Its error names the rule and says what is wrong with it.
func Compile(rules ...Rule) (*Set, error) {
	if len(rules) > MaxPerType {
		return nil, fmt.Errorf("a type may have at most %d rules", MaxPerType)
	}
	set := new(Set)
	for _, rule := range rules {
		c, err := compile(rule)
		if err != nil {
			return nil, fmt.Errorf("rule %.70q: %w", rule.Name, err)
		}
		set.rules = append(set.rules, c)
	}
	return set, nil
}

func (r Rule) validate() error {
	if err := errors.Join(record.CheckName("type", r.Type), record.CheckName("name", r.Name)); err != nil {
		return err
	}
	switch {
	case len(r.Name) > maxNameBytes:
		return fmt.Errorf("a name may be at most %d bytes", maxNameBytes)
	case strings.TrimSpace(r.Check) == "" || len(r.Check) > MaxCheckBytes:
		return fmt.Errorf("its check must be an expression of up to %d bytes", MaxCheckBytes)
	case strings.TrimSpace(r.Message) == "" || len(r.Message) > MaxMessageBytes || !utf8.ValidString(r.Message):
		return fmt.Errorf("its message must be text of up to %d bytes", MaxMessageBytes)
	}
	return nil
}

func compile(rule Rule) (c compiled, _ error) {
	env, err := environment()
	err = errors.Join(err, rule.validate())
	if err != nil {
		return c, err
	}
	tree, issues := env.Compile(rule.Check)
	if issues.Err() != nil {
		return c, issues.Err()
	}
	if kind := tree.OutputType(); !kind.IsExactType(cel.BoolType) && !kind.IsExactType(cel.DynType) {
		return c, fmt.Errorf("its check gives %s, and must give true or false", kind)
	}
	c.Rule = rule
	optimize := cel.EvalOptions(cel.OptOptimize)
	c.counted, err = env.Program(tree, optimize, cel.CostTracking(callCosts{}), cel.CostLimit(maxCost))
	if err != nil {
		return c, err
	}
	loops := ast.MatchDescendants(ast.NavigateAST(tree.NativeRep()), ast.KindMatcher(ast.ComprehensionKind))
	if len(loops) == 0 {
		c.uncounted, err = env.Program(tree, optimize)
	}
	return c, err
}

// Refusing returns a set that refuses every change with this message.
func Refusing(message string) *Set {
	return &Set{rules: []compiled{{Rule: Rule{Message: message}}}}
}

// Change is one call's effect on one record.
type Change struct {
	Old, New          record.Record // one of them may not exist
	Region, OldRegion string        // they differ only in a move
	Writer            *Writer
}

// Check returns what to tell the writer of a change that breaks a rule, or "". A rule that cannot be evaluated counts as broken.
// work is about how many bytes could have been copied in the time that it took.
func (s *Set) Check(change Change) (refusal string, work int) {
	const smallRecords, workPerRule, workPerCost = 32 << 10, 1 << 10, 1 << 10
	in := inputs.Get().(*input)
	in.reset(change)
	defer in.release()
	for i := range s.rules {
		rule := &s.rules[i]
		if rule.counted == nil || len(rule.ShutOut) > 0 && slices.Contains(rule.ShutOut, change.Writer.Number) {
			return rule.Message, 0
		}
		program := rule.uncounted
		if program == nil || len(change.Old.Body)+len(change.New.Body) > smallRecords {
			program = rule.counted
		}
		result, details, err := program.Eval(in)
		work += workPerRule
		if details != nil && details.ActualCost() != nil {
			work += workPerCost * int(min(*details.ActualCost(), maxCost))
		}
		if result != types.True {
			return rule.explain(result == types.False, err), work + in.work
		}
	}
	return "", work + in.work
}

// explain leaves out the text of most errors, since it can quote a value that the writer may not read, and receipts outlive values.
func (c *compiled) explain(isFalse bool, err error) string {
	if isFalse {
		return c.Message
	}
	cause := "a value is not of the kind that it expects"
	if _, cancelled := errors.AsType[interpreter.EvalCancelledError](err); cancelled || errors.Is(err, errTooLarge) {
		cause = "the record is too large for it"
	} else if err != nil && slices.ContainsFunc([]string{"no such key", "no such attribute"}, func(text string) bool { return strings.HasPrefix(err.Error(), text) }) {
		cause = "it reads a field or a record that is missing"
	}
	return fmt.Sprintf("%s (rule %s could not be checked: %s)", c.Message, c.Name, cause)
}
