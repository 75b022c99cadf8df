// Package heavypool pools objects that take megabytes to make, such as zstd's encoders.
//
// Under the race detector, sync.Pool drops a quarter of what it is given, on purpose. With an encoder taken for each record,
// that made some tests sixty times slower. So such a build gets a pool that drops objects only at a collection.
package heavypool
