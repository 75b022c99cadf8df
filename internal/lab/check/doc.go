// Package check puts a cluster under load, records what its clients send and get back, and checks that
// record against the promises in docs/promises.md. DESIGN.md says how each is tested.
//
// It is written from docs/protocol.md and shares no logic with the server: it has its own decoders, its own
// protocol client (the probe) and its own model of what an edit does. It also drives the public client library,
// in processes of their own, and records their traffic through a tap.
//
// Every acknowledged upload has a position. The model replays the uploads in that order, and everything that any
// client saw must be a state of the model. Package chaos supplies the faults.
package check
