package wire

import "github.com/cespare/xxhash/v2"

// MaxSuccessors bounds TableStart.successors.
const MaxSuccessors = 1024

// IDSum returns Successor.id_sum.
func IDSum(id string) uint32 { return uint32(xxhash.Sum64String(id)) }
