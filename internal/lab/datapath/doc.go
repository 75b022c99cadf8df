// Package datapath has a benchmark of a reconnect's work in one shard's data, without Raft or sockets.
package datapath
