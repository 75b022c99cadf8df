# A record moved in two steps vanished from a mirror

**Found by** a model testing release 0.3.0.

**How it showed.** The delete that ended a 0.1.0 tablet's move had a higher revision than the put in the new region.

**Cause.** The put comes first, and its shard knows nothing of the source's position.

**Fix.** Before the delete is acknowledged, the target logs the record again, with `moved_from` and a position past the delete's. A retry finishes that, and it happens once. The original is logged again likewise when a copy is taken back.

**Rejected.** A low revision for the delete: the put would still sort below the source's earlier changes.

**Cost.** One more commit for such a move, and tablets get the record twice. Not timed. It starts once every node is upgraded. If a node dies between taking a copy back and logging the original, the latter is not made up for.

**Test.** `TestARedirectLeadsToItsOwnRecord`.
