//go:build !race

package heavypool

import "sync"

// Pool is sync.Pool.
type Pool = sync.Pool
