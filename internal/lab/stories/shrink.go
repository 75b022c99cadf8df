package stories

import (
	"slices"
	"testing"
)

// Shrink returns the result of a shortest and plainest story that it can find which still fails in the same way.
func Shrink(t *testing.T, failed Result) Result {
	t.Helper()
	const batch = 8 // a cluster takes as long to start as a few stories to play
	for next, tried := 0, 0; ; {
		candidates := simpler(failed.Story[:min(failed.steps, len(failed.Story))])
		if tried >= len(candidates) {
			return failed
		}
		next %= len(candidates)
		candidates = candidates[next:min(next+batch, len(candidates))]
		results := slices.DeleteFunc(Play(t, candidates), func(r Result) bool { return r.Failure == nil || r.Failure.Kind != failed.Failure.Kind })
		if len(results) == 0 {
			next, tried = next+len(candidates), tried+len(candidates)
			continue
		}
		failed, tried = slices.MinFunc(results, func(a, b Result) int { return len(a.Story.String()) - len(b.Story.String()) }), 0
	}
}

// simpler returns stories that lack some steps, or else a part of one.
func simpler(story Story) (all []Story) {
	for _, size := range []int{6, 3, 1} {
		for i := 0; i+size <= len(story); i += (size + 1) / 2 {
			shorter := slices.Delete(slices.Clone(story), i, i+size)
			if shorter.plan() != story.plan() && size > 1 {
				continue // each plan takes a cluster of its own
			}
			if shorter.restorable() {
				all = append(all, shorter)
			}
		}
	}
	for i, s := range story {
		for _, plainer := range s.plainer() {
			all = append(all, slices.Replace(slices.Clone(story), i, i+1, plainer))
		}
	}
	return all
}

func (s step) plainer() (all []step) {
	switch s.verb {
	case "sync":
		if len(s.words) > 0 {
			all = append(all, step{verb: s.verb})
		}
	case "needs":
		for i, word := range s.words {
			if len(word) > 1 {
				all = append(all, step{verb: s.verb, words: slices.Replace(slices.Clone(s.words), i, i+1, word[:1])})
			}
		}
	}
	for i, o := range s.orders {
		if len(s.orders) > 1 {
			all = append(all, step{verb: s.verb, orders: slices.Delete(slices.Clone(s.orders), i, i+1)})
		}
		for _, plainer := range o.plainer() {
			all = append(all, step{verb: s.verb, orders: slices.Replace(slices.Clone(s.orders), i, i+1, plainer)})
		}
	}
	return all
}

func (o order) plainer() (all []order) {
	without := func(change func(*order)) {
		plainer := o
		change(&plainer)
		empty := plainer.values == values{} && slices.Contains([]string{"patch", "add", "append"}, o.op)
		if plainer != o && !empty {
			all = append(all, plainer)
		}
	}
	without(func(o *order) { o.require, o.mustBeNew = place, false })
	without(func(o *order) { o.overwriting = false })
	without(func(o *order) { o.fromForm = false })
	without(func(o *order) { o.unnamed = false })
	without(func(o *order) { o.region = anywhere })
	for s := range o.values.each() {
		if s == place || o.op != "add" && o.op != "append" {
			without(func(o *order) { o.values[s] = "" })
		}
	}
	return all
}

// restorable reports whether each backup is taken once, and before it is restored.
func (s Story) restorable() bool {
	var taken set
	for _, step := range s {
		switch step.verb {
		case "backup":
			if step.number() >= maxBackups || taken.has(step.number()) {
				return false
			}
			taken |= one(step.number())
		case "restore":
			if !taken.has(step.number()) {
				return false
			}
		}
	}
	return true
}
