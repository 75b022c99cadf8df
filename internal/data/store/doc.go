// Package store keeps a node's shards on disk: each group's log and snapshots, and the shard's receipts, conflicts and history.
// It knows nothing of edits, which package decide evaluates, or of the network.
//
// # Writing
//
// The leader writes a shard's changes down as an [Entry] of keys and values. The entry names the position that it was decided at,
// and applies only there. Every replica stores it without decoding a record (entry.go, apply.go).
//
// Applied log blocks and heads wait in memory until a checkpoint, which writes one page for each table with what its groups have
// gained (checkpoint.go, page.go). Pebble's own write-ahead log is off: after a crash, Raft replays from the last checkpoint.
//
// # On disk
//
// One Pebble database holds the small rows of all shards; keys.go lists their kinds. Log pages and snapshot chunks lie in
// append-only segment files beside it, and rows hold their addresses (segments.go). Segments are synced before the database
// flushes an address in them. The rows alone say which extents are live, so collection is mark and sweep: the live extents of a
// mostly dead file are copied on, and the file is deleted (collect.go).
//
// # Reading
//
// A [Table] is an immutable view of a table's groups at one position. A group is its newest [Snapshot] plus the log after it.
// A group that a split or a merge has just made has no snapshot yet, and is read through its parents (layers.go).
// Maintenance may delete what an old view refers to. A read then fails with [ErrGone], and the caller takes a newer view.
//
// A record is found in two steps. Its [Location] gives its place, and so its group (location.go). The tags of the log since the
// snapshot give the few updates that may be its own, and one chunk of the snapshot gives the rest (find.go).
// A record that has been edited is remembered, so that its next search starts there (recordcache.go).
// A Bloom filter of each shard's keys answers most lookups of rows that do not exist (filter.go), and is stored with them (filterstore.go).
// Old versions of a log are reached through a skip index (log.go).
//
// # Replicated state and local state
//
// Heads, lineage, receipts and the trim horizon come from entries, and are the same on every replica. Which snapshots of a group
// exist, and how much of its log has been deleted, is that group's local state, which each replica changes in its own time:
//
//   - Compaction merges a snapshot and its log into a new snapshot (compact.go). It is not Pebble's compaction of its own files.
//     The bytes depend only on the group, the version and the model, so a download can resume on any replica.
//   - Trimming deletes the log below the horizon, once every live group is whole without it (trim.go).
//   - A replaced snapshot stays, with the log after it, while tablets may be resuming it (retain.go).
//   - Redaction rewrites the log and the history without the values of an erasure (redact.go).
//
// [Store.Run] does these in the background (maintain.go). One group has one compaction or trim at a time, and a compaction up to a
// group's newest version checks the records against the digest that the leader computed.
// Pebble's own compactions, and most of the scrub, wait for the end of a storm (storm.go).
//
// # Raft snapshots
//
// A snapshot, unqualified, is always one group's records at one version. A Raft snapshot is a whole shard, as rows, for a replica
// that has fallen behind or for a backup (transfer.go, ingest.go).
//
// # Failure
//
// A disk that fails, or that holds bad bytes, stops the node through [Options.Fatal] (failstop.go). The other replicas hold the data.
// A start makes sure that every address lies within a segment, and [Store.Run] reads all the files through, over and over (scrub.go).
// A checksum holds only in the place where it was written (salt.go).
package store
