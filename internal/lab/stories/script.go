package stories

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Story is what one tablet, its copies and the office do to a few records. The package's comment has its notation.
type Story []step

type step struct {
	verb   string
	words  []string // what follows the verb
	orders []order  // of "apply" and "office"
}

// order is an edit as a script has it. What it comes to depends on what its author sees when the story is played.
type order struct {
	op string
	ref
	values      values
	to          region
	require     slot // a field that must keep the value that is shown; place for none
	mustBeNew   bool
	overwriting bool
	fromForm    bool // it is made from its id's open form, and not from a read just before
	unnamed     bool // it does not name the record that it was made from
}

var (
	ops = []string{"put", "create", "patch", "add", "append", "delete", "move"}
	// The other verbs, and how many words may follow each.
	verbs = map[string][]int{
		"sync": {0, 3}, "cut": {0}, "drop": {0}, "needs": {0, 1, 2, 3}, "user": {1}, "withdraw": {1}, "retry": {1}, "dismiss": {1},
		"reopen": {0}, "kill": {0}, "clone": {0}, "swap": {0}, "split": {1}, "merge": {2}, "trim": {0}, "backup": {1}, "restore": {1},
		"open": {2}, "list": {0}, "quiet": {0},
	}
)

func (s Story) String() string {
	var b strings.Builder
	for _, step := range s {
		fmt.Fprintln(&b, step)
	}
	return b.String()
}

func (s step) String() string {
	var orders []string
	for _, o := range s.orders {
		orders = append(orders, o.String())
	}
	switch s.verb {
	case "apply":
		return strings.Join(orders, "; ")
	case "office":
		return "office " + orders[0]
	}
	return strings.Join(append([]string{s.verb}, s.words...), " ")
}

// number returns the step's last word, which Parse has found to be a number.
func (s step) number() int {
	n, _ := strconv.Atoi(s.words[len(s.words)-1])
	return n
}

func (o order) String() string {
	words := []string{o.op, o.ref.String()}
	if o.op == "move" {
		words = append(words, o.to.String())
	}
	words = append(words, strings.Fields(o.values.String())...)
	if o.require != place {
		words = append(words, "if:"+slotNames[o.require])
	}
	if o.mustBeNew {
		words = append(words, "if:new")
	}
	if o.overwriting {
		words = append(words, "overwriting")
	}
	if o.fromForm {
		words = append(words, "form")
	}
	if o.unnamed {
		words = append(words, "unnamed")
	}
	return strings.Join(words, " ")
}

// Parse reads a script.
func Parse(script string) (story Story, err error) {
	for line := range strings.Lines(script) {
		line, _, _ = strings.Cut(line, "#")
		if strings.TrimSpace(line) == "" {
			continue
		}
		s, err := parseStep(line)
		if err != nil {
			return nil, fmt.Errorf("%q: %w", strings.TrimSpace(line), err)
		}
		story = append(story, s)
	}
	return story, nil
}

func parseStep(line string) (step, error) {
	words := strings.Fields(line)
	switch verb := words[0]; {
	case verb == "office":
		o, err := parseOrder(words[1:])
		return step{verb: verb, orders: []order{o}}, err
	case slices.Contains(ops, verb):
		s := step{verb: "apply"}
		for part := range strings.SplitSeq(line, ";") {
			o, err := parseOrder(strings.Fields(part))
			if err != nil {
				return s, err
			}
			s.orders = append(s.orders, o)
		}
		return s, nil
	case !slices.Contains(verbs[verb], len(words)-1):
		return step{}, errors.New("there is no such step")
	case verb == "open" && (idOf(words[1]) < 0 || !slices.Contains(reads, words[2])):
		return step{}, fmt.Errorf("a form is opened for an id, by one of %v", reads)
	case verb == "sync" && len(words) > 1 && !slices.Contains(events, event(words[2])):
		return step{}, fmt.Errorf("a sync can be held at one of %v", events)
	case len(words) > 1 && slices.Contains([]string{"sync", "withdraw", "retry", "dismiss", "backup", "restore"}, verb):
		if _, err := strconv.ParseUint(words[len(words)-1], 10, 8); err != nil {
			return step{}, err
		}
	}
	return step{verb: words[0], words: words[1:]}, nil
}

func parseOrder(words []string) (o order, err error) {
	if len(words) < 2 || !slices.Contains(ops, words[0]) {
		return o, fmt.Errorf("an edit is one of %v, and a record", ops)
	}
	o.op, o.region = words[0], anywhere
	name := words[1]
	if in, rest, ok := strings.Cut(name, "/"); ok {
		o.region, name = parseRegion(in), rest
	}
	o.id = idOf(name)
	if o.id < 0 {
		return o, fmt.Errorf("%q is no record", words[1])
	}
	for _, word := range words[2:] {
		before, value, _ := strings.Cut(word, "=")
		field := slot(slices.Index(slotNames[:], strings.TrimPrefix(strings.TrimPrefix(before, "-"), "if:")))
		switch {
		case word == "overwriting":
			o.overwriting = true
		case word == "form":
			o.fromForm = true
		case word == "unnamed":
			o.unnamed = true
		case word == "if:new":
			o.mustBeNew = true
		case o.op == "move" && parseRegion(word) != anywhere:
			o.to = parseRegion(word)
		case word[0] == '@':
			o.values[place] = word[1:]
		case field <= place:
			return o, fmt.Errorf("%q names no field", word)
		case word[0] == '-':
			o.values[field] = removed
		case strings.HasPrefix(word, "if:"):
			o.require = field
		default:
			o.values[field] = value
		}
	}
	return o, nil
}

func parseRegion(word string) region { return region(slices.Index([]string{"A", "B", "C"}, word)) }

// shared reports whether the step is one of the whole cluster's.
func (s step) shared() bool { return s.verb == "backup" || s.verb == "restore" || s.verb == "trim" }

// plan returns the story's shared steps. Stories with the same plan can share a cluster.
func (s Story) plan() string {
	return slices.DeleteFunc(slices.Clone(s), func(s step) bool { return !s.shared() }).String()
}
