package codec

import "unsafe"

// In a storm, a model has left the processor's caches before its table's next tablet comes. Coding one record would then wait for
// memory dozens of times, and each wait takes as long as reading a few kilobytes in order. journal/cold-caches.md has the figures.

// Prefetch readies m to decode several records or updates.
func (m *Model) Prefetch() {
	prefetch(m.tables)
	m.prefetchSymbols()
}

func (m *Model) prefetchSymbols() {
	prefetch(m.codes)
	prefetch(m.columns)
	prefetch(m.symbols)
	prefetch(m.numbers)
	prefetch(m.strings)
}

// PrefetchToEncode readies m to encode them.
func (m *Model) PrefetchToEncode() {
	m.prefetchSymbols()
	m.indexOnce.Do(m.buildIndex)
	prefetch(m.index.slots)
	prefetch(m.index.ascii)
	prefetch(m.index.ends)
}

func prefetch[T any](s []T) {
	var element T
	touch(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(s))), len(s)*int(unsafe.Sizeof(element))))
}

// touch reads a byte of each cache line. Go has no prefetch instruction, and drops a load whose result is unused.
//
//go:noinline
func touch(memory []byte) (sum byte) {
	const cacheLine = 64
	for i := 0; i < len(memory); i += cacheLine {
		sum += memory[i]
	}
	return sum
}
