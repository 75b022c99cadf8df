package wire

import (
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// AmendHeader on a live reply says that the device may send Amend frames on its connection.
const AmendHeader = "Grouplog-Amend"

// LongestBound is above the length of any key, so no later byte of a range's bound decides what it holds. Nodes drop those.
const LongestBound = 4 * record.MaxNameSize

// ToggleRanges returns the ranges that are in exactly one of two lists, once each. It both finds a change of needs, and applies it.
func ToggleRanges(a, b []*pb.Range) []*pb.Range {
	const inA, inB = 1, 2
	found := map[record.Range]int{}
	for _, r := range a {
		found[record.RangeOf(r)] |= inA
	}
	for _, r := range b {
		found[record.RangeOf(r)] |= inB
	}
	var toggled []*pb.Range
	for _, r := range slices.Concat(a, b) {
		if keys := record.RangeOf(r); found[keys] != inA|inB {
			toggled, found[keys] = append(toggled, r), inA|inB
		}
	}
	return toggled
}
