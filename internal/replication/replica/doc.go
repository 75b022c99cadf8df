// Package replica runs many Raft groups, called shards, on one node. It knows nothing of what they store.
// docs/replication.md describes its behaviour, and DESIGN.md its algorithms; this note is for those who change it.
//
// # Structure
//
// A Host has one raftGroup for each replica and one remote for each peer, all under one lock. It has no event loop. The
// goroutine that has something to do (a caller, a connection's reader, the log's writer, the ticker) does it inside
// Host.locked, which then lets Raft advance and sends what is due. Disk writes, state machines and the network run outside
// the lock.
//
// A write passes through Host.Propose, raftGroup.advance, Host.write on the leader and on each follower, raftGroup.receiveAck,
// raftGroup.scan and applyJob.run. A read passes through Host.BeginBarrier, Host.startRounds, Host.answer on a majority,
// raftGroup.checkRound and raftGroup.finishReads.
//
// # What is not the library's
//
// etcd's raft decides elections, log matching and commits. Its nodes never tick, so that an idle shard costs nothing, and
// the host supplies the rest:
//
//	writer.go, groupcommit.go   one write-ahead log and one fsync for all shards
//	beat.go                     when busy nodes begin new work
//	remote.go, frame.go         one frame for each peer, which ends with a coalesced heartbeat for every shard led
//	election.go, health.go      when to stand, and when a node is too slow to lead
//	synthetic.go                the messages that take the place of Raft's timers
//	barrier.go                  quorum reads, which need no leader
//	membership.go, lifecycle.go one change of members at a time, and tombstones
//	swap.go                     joint consensus, for a replica that takes another's place
//	compact.go, expiry.go       dropping the log by size and by age
//	readlog.go                  committed entries for a continuous backup
//	snapshot.go, catchup.go     replicas that are far behind
//	handshake.go, identity.go   finding an old disk by what peers remember of it
//	mark.go, verify.go          proving a disk current, and the way back for one that cannot be
//	fork.go, lineage.go         a replica whose history is not its leader's
//	sites.go                    round trips, and rebuilding within a data centre
//
// # Rules
//
//   - No timeout decides correctness.
//   - A vote, a request for votes, an acknowledgement and a report leave only once all that they promise is durable. Call
//     raftGroup.save, and send from writer.after.
//   - An entry is applied only once it is committed and durable here, and is dropped only once its state machine has flushed it.
//   - Nothing is proposed while a change of members is pending. So whoever stores an entry knows the members that commit it,
//     and no replica is more than one change behind the entries that it holds.
//   - A replica's id is durable on its node before any configuration names it, and is never used again once its log may have
//     been lost.
//   - An unverified replica stays out of Raft until its witnesses have moved to its fence. It then supports no candidate
//     below its recovery target, and answers nothing until it has reached it.
//   - Peers of the last release share a cluster with this one during an upgrade. They refuse a frame with an unknown item, but
//     ignore an unknown message method and extra bytes after a reply.
//
// # Checking a change
//
// The tests run in virtual time. TestExplore plays seeded fault schedules on real hosts, and checks Raft's invariants after
// every step. model/members.pml is an exhaustive model of verify.go and the changes of members: change it first.
package replica
