package exchange

import "testing"

func TestOnlyAClusterThatNamesSuccessorsHasItsSecondAddressTriedSecond(t *testing.T) {
	for capability, want := range []int{3, 1} {
		seconds := map[string]bool{}
		for range 200 {
			c := New(Options{})
			c.Learn([]string{"leader", "successor", "holder1", "holder2", "other"}, 4, uint32(capability))
			seconds[c.Addresses()[1]] = true
		}
		if len(seconds) != want || !seconds["successor"] {
			t.Errorf("with capability %d, a fleet goes on to %v", capability, seconds)
		}
	}
}
