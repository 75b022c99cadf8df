// Package prefetch brings memory into the processor's caches before it is read at random. A cache miss takes as long as reading
// a few kilobytes in order, and misses that do not depend on each other overlap. journal/cold-caches.md has the figures.
package prefetch

import "unsafe"

const cacheLine = 64

// Slice reads a slice's elements, which no other goroutine may be writing.
func Slice[T any](s []T) {
	var element T
	touch(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(s))), len(s)*int(unsafe.Sizeof(element))))
}

// Value is Slice for one value.
func Value[T any](p *T) { Slice(unsafe.Slice(p, 1)) }

// Text is Slice for a string.
func Text(s string) { touch(unsafe.Slice(unsafe.StringData(s), len(s))) }

// Go has no prefetch instruction, and drops a load whose result is unused.
//
//go:noinline
func touch(memory []byte) (sum byte) {
	for i := 0; i < len(memory); i += cacheLine {
		sum += memory[i]
	}
	if len(memory) > 0 {
		sum += memory[len(memory)-1]
	}
	return sum
}
