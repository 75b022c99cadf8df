package stories

import "slices"

// choices lets a function be written as if it knew which of the allowed things the system has done.
type choices struct {
	path []fork
	next int
}

type fork struct{ taken, ways int }

// everyWay calls f once for each combination of the choices that it asks for.
func everyWay(f func(*choices)) {
	c := new(choices)
	for {
		c.next = 0
		f(c)
		for len(c.path) > 0 && c.path[len(c.path)-1].taken == c.path[len(c.path)-1].ways-1 {
			c.path = c.path[:len(c.path)-1]
		}
		if len(c.path) == 0 {
			return
		}
		c.path[len(c.path)-1].taken++
	}
}

// spread returns all that a function can make of any of some values. Taking a chain of choices step by step keeps their number small.
func spread[T comparable](from []T, f func(T, *choices) T) (to []T) {
	for _, value := range from {
		everyWay(func(ch *choices) { to = append(to, f(value, ch)) })
	}
	return distinct(to)
}

// distinct drops repeats, in place.
func distinct[T comparable](values []T) []T {
	if len(values) < 2 {
		return values
	}
	seen := make(map[T]bool, len(values))
	return slices.DeleteFunc(values, func(value T) bool {
		repeated := seen[value]
		seen[value] = true
		return repeated
	})
}

// among returns a number below n.
func (c *choices) among(n int) int {
	if n == 1 {
		return 0
	}
	if c.next == len(c.path) {
		c.path = append(c.path, fork{ways: n})
	}
	c.next++
	return c.path[c.next-1].taken
}

func (c *choices) either() bool { return c.among(2) == 0 }

// allowed returns true if only yes is allowed, false if that is not, and otherwise either.
func (c *choices) allowed(yes, no bool) bool { return yes && (!no || c.either()) }
