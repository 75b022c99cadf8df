// Package sockets lets a node hold more connections than one process may open files.
//
// A connection that will stay open for hours is moved to a worker: a child process that keeps its descriptor, and copies bytes between
// it and the node. Everything else stays in the node, TLS included. So a worker has no keys, address or data, the cluster and the
// tablets do not know of it, and it ends when its node does. If a worker dies, its connections break as if they had been reset.
//
// The node and a worker exchange frames (frame.go) over one Unix socket. Each connection has a window in either direction, so neither
// side ever waits for one slow link. Workers exist only on Linux. journal/socket-workers.md has the alternatives and the measurements.
package sockets
