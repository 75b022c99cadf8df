package core

// Reads yields the names of a tablet's methods that can be started again if their reply is lost.
func Reads(yield func(string) bool) {
	for name, m := range methods {
		if !m.writes && !m.builds && !yield(name) {
			return
		}
	}
}
