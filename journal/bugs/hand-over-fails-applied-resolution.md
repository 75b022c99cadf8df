# A resolution got 503 after it had applied, on a healthy cluster

**Found by** a full CI run, in `TestLostValuesReachARecordThatHasMoved`. A model then saw it in one of 25 runs of that test.

**How it showed.** The answer was `unavailable`: "a resolution of this conflict has not ended yet: this node does not lead the shard". Its repeat without a key got `not_found`. The edit had applied once.

**Cause.** A new cluster spreads its leaders in its first seconds. Resolving a conflict whose record has moved takes two commits in the conflict's shard, with the edit in another shard between them.
The second was proposed only on the node that had made the first, which had handed the shard over meanwhile. A review of a refused move ended in the same way.
Other moves have a sequence number or a key, under which the node sends them again to the new leader.

**Fix.** Both last steps go to whichever node leads the shard by then. They could always be repeated, and taken by any leader.
Other moves still end where they began, since a tablet's reply names the entry that its leader has applied.

**Cost.** None while the leader stays. A crash or an election can still leave an outcome open, so the office tests keep sending a key with each resolution, as the manual asks.

**Test.** `TestVerdictsOutlastAHandOverOfTheirShard` sends both kinds without keys while nodes are drained. Without the fix, five or more fail in each run.
