//go:build !js

package eventloop

import "context"

// Yielding returns ctx. Only a browser needs more.
func Yielding(ctx context.Context) context.Context { return ctx }
