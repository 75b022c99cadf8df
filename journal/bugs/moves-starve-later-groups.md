# While records kept changing groups, a tablet on a dropping link never got its later groups

**Found by** a model testing the fix of [one-drop-hides-record](one-drop-hides-record.md), which caused it. The link dropped every 20 kB, and the table got more writes than that, some of which changed a record's place.
After 150 connections a new tablet had 10 of 120 records. With a sixth of the writes, one call had not ended after 439 connections. Against a 0.3.0 node one had not ended after 214, with no moves at all.

**Cause.** Groups that the tablet lacked did come first. But the server moved a begun group's goal to the head whenever a record had crossed it, so that group grew faster than it arrived.
The tablet's levelling after a 0.3.0 node chased the head in the same way.

**Fix.** A table is whole if all its groups stand at one position, and that need not be the newest.

- The library sets `TableRequest.levels`. The server then honours every settled cursor and goal, as 0.3.0 did, and sets `follows_records` only if no record has crossed what stays behind.
- Without that flag in the reply, the tablet asks again with nothing settled. If that reply is cut and ends apart too, it asks for heads alone, and names them as the goals of all its groups.
  That is a fixed amount of log, and a 0.3.0 node serves it too. A split or a trim can spoil such a round, so the two ways take turns.
- For other clients the server still goes to the head. But a begun group that the client lacks stops at its goal if the head is over 512 bytes further, and the table then ends with `unavailable`.
  Settled groups that were split or merged come after those that the client lacks.

**Tried.** Setting `levels` only after three cuts, with 8 kB in place of 512 bytes. Each short call then lost its first three connections, and the case still failed in one run of two.
Rejected on paper: a second part for the same group in one reply, since a 0.3.0 tablet may hold back the first part's commit.

**What is left.** All of it needs the faults and the writes to go on.

- A 0.3.0 tablet gets each group once, but its call does not end while crossed groups outrun its link. It cannot ask for one position, and a server keeps nothing between requests, so the only other answer lacks records.
- A position cannot be served once its log is trimmed. If trims, splits or merges overtake every round, the call goes on. Not tried: snapshots at a goal.
- A 0.3.0 node sends a snapshot of the head in place of a log of over 1 MiB and twice the snapshot, which also spoils a round.

**Cost.** Two bytes for each table of a resumed request. After a drop during which a record changed groups, one more request, which refreshes all changed groups and not only the crossed ones.
One run each of the case's set-up, in one call: 58 connections with 6 writes for each, 131 with 40, and 121 with 40 against a 0.3.0 node. The run with 131 still set `levels` only after three cuts.

**Tests.** `TestASyncEndsWhileMovesAndWritesOutrunTheLink` and `TestABegunGroupArrivesBeforeItsHeadIsChased`.
