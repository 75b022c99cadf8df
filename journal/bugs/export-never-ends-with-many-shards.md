# `export` never ends on a healthy, idle cluster with many distant shards

**Open.** Found by a model testing this release's fixes. No fix has been tried; this is its report.

**Kind.** Hang, with no message. New in ab0a322: the command of 0.3.0 takes 1 s on the same cluster.

**Promise.** I11, M2.

**Trigger.** Three nodes, 50 ms round trip, 1,024 shards, one record, no writes. `grouplog export all.jsonl`. CONTROL=1 has 64 shards, and takes 2 s.

**Cause.** `internal/server/office/feed.go:148`: with `Prefer: moves` every shard counts as behind on every page. They are read 16 at a time (an empty shard, `Through == 0`, or one that the node does not hold costs a round trip), and a page stops after `shardTimeout`, 3 s, with `More`. The next page starts over with all shards. So if one pass takes over 3 s, `More` is never false, and `Client.Departures` (`follow.go`) loops for good; no patience applies, since each request succeeds.

**Repeats.** 2 of 2, stopped after 90 s. At 24 ms round trip it ends, in 12 s against under 1 s.

**Fix.** Keep in the cursor, or in the client, which shards have been read in this pass; or let `heads` say which shards have unfinished moves, and read only those and the ones behind.

**Elsewhere.** Anything else that makes a pass take 3 s should do the same (not run): a relay or a node with few of the shards, slow moves in `awaitMoves`.
