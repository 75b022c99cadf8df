//go:build cgo && linux

package node

/*
#include <malloc.h>

static void return_blocks_from(int size) {
#ifdef __GLIBC__
	mallopt(M_MMAP_THRESHOLD, size);
	mallopt(M_TRIM_THRESHOLD, 2 * size);
#endif
}
*/
import "C"

// returnLargeBlocks has malloc, which holds the database's cache in a build with cgo, give large blocks back when they are freed.
// By default glibc keeps blocks as large as any that it has seen freed, in each of up to eight arenas for each core. A large
// conflict is such a block. journal/charging.md has the figures.
func returnLargeBlocks() { C.return_blocks_from(512 << 10) }
