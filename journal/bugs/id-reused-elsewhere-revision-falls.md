# A mirror dropped a record whose id had been deleted in another region

**Found by** a model testing the office.

**How it showed.** Order 17 was made in the wrong region, deleted, and made again on a quieter shard. The new record's revision was below the delete's, so a mirror with one row for each id ignored it.

**Cause.** The manual's recipe. A record is named by its region, type and id, and the recipe left out the region. Revisions rise for each record, but the two orders are two records.

**Fix.** The manual's mirror keeps rows by region, type and id, and applies each change as it comes. That needs no revision. Revisions only choose between the two rows of a record that is moving. The server is unchanged, so a reader that follows the old recipe must be changed.

**Why the old recipe was not made right.** No numbering serves it where an id is in two regions at once: put in east, put in west, patch and delete in east leaves west's record, whose only change is the oldest but one.
For ids that never are, a create would have to outrank every earlier delete of its id in any shard.
- Asking all shards, or one that is chosen by the id or holds a floor for all, makes each create, and in the last two cases each delete, depend on a shard other than its region's.
- Positions from clocks, or from the replicas that happen to be on the same node, are right only most of the time.

Neither was built.

**Test.** `TestAMirrorEqualsTheServerThoughIDsAreUsedAgain`, of the new recipe. It passes without any change to the server.
