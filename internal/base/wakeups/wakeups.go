// Package wakeups makes a lightly loaded server wake its threads less often. DeferAccept saves a wake-up for each connection,
// BatchEvents takes events in batches, and SetLowWater a socket's bytes. Socket leaves the runtime's monitor thread asleep.
// On systems other than Linux they do nothing. journal/runtime-tuning.md and store-cpu.md have what they gain.
package wakeups
