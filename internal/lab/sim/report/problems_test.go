package report

import (
	"slices"
	"testing"
)

func TestFailedTabletsHideNoViolation(t *testing.T) {
	var r Report
	for i := range 2 * maxProblems {
		r.noteProblem("tablet %d failed", i)
	}
	r.AddViolation("first")
	r.AddViolation("second")
	want := []string{"violation: first", "violation: second", "tablet 0 failed"}
	if len(r.Problems) != maxProblems || !slices.Equal(r.Problems[:3], want) {
		t.Errorf("the problems are %q", r.Problems)
	}
}
