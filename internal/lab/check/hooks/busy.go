package hooks

import (
	"math/rand/v2"
	"os"
	"strconv"
	"time"
)

// Nodes that share one machine's cores are all equally busy, so tests have them pretend otherwise, through node.Config.Busy.

// busyByTurns returns a meter that says for seconds at a time that the CPU is saturated, or idle.
func busyByTurns() func() float64 {
	var share float64
	var until time.Time
	return func() float64 {
		if time.Now().After(until) {
			share, until = float64(rand.N(2)), time.Now().Add(rand.N(10*time.Second))
		}
		return share
	}
}

// busyFromFile returns a meter that reads the share from a file. No file means idle.
func busyFromFile(path string) func() float64 {
	return func() float64 {
		text, _ := os.ReadFile(path)
		share, _ := strconv.ParseFloat(string(text), 64)
		return share
	}
}
