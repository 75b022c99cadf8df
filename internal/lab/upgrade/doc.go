// Package upgrade holds data that earlier releases wrote, and the test that this release still reads all of it.
//
// Each archive in testdata has a node's data folder, a backup of it, a tablet's store, and what that release answered.
// Its keys belong to that archive alone. Before each release, add one:
//
//	go test ./internal/lab/upgrade -add v1.2.3
//
// To write one again, delete it first. Never do that once its release has shipped.
//
// Other tests have the released library itself, in testdata/app, leave a tablet's queue in each state that it can be in.
package upgrade
