# A mirror dropped a record whose id had been deleted in another region

**Found by** a model testing the office.

**How it showed.** Order 17 was made in the wrong region, deleted, and made again on a quieter shard. The new record's revision was below the delete's, so a mirror with one row for each id, as 0.3.0's manual has it, ignored it.

**Cause.** A revision is a position, and each shard counts its own. Only a move carried one shard's count to another.

**Fix.** The meta shard holds a *floor*. An upload with a delete is acknowledged once the floor has reached its position. One with a put that may create reads the floor after a barrier, and commits above it. After an upgrade, each shard raises the floor once for its earlier deletes, within seconds.
Positions so have many gaps, and the search for a value's writer now counts calls and not positions.

**Rejected.**
- Changing only the manual's recipe, which was the first answer. It left the readers that exist wrong.
- Positions from clocks, or a floor that nodes tell each other in memory. A skewed clock, a pause or a restart breaks them.
- A setting for the floor. Each change of one wakes its watchers, and has every node rewrite its access file.
- Revisions that the feed works out as it is read. A reader with a backlog gets both changes at once, and nothing says which came first.

**Cost.** An upload with a delete takes a second commit, in the meta shard, and one with a put that may create takes a barrier there. A node's concurrent uploads share both. Both wait while the meta shard elects a leader, where they used to have five seconds' grace. Patches pay nothing. Not timed on a quiet machine.
A position now [tells how busy other shards are](position-counts-other-shards-calls.md).

**Not covered.** A create that begins before the delete has been acknowledged. The id may then be in two regions at once, and no numbering serves one row for two records: put in east, put in west, patch and delete in east leaves west's record, whose only change is the oldest but one. The manual's recipe by region, type and id serves that too.
Revisions that 0.3.0 has given stay as they are. So do those of creates during an upgrade, and in the second or two after it, until each shard has raised the floor for its earlier deletes.
Closing those seconds would make every create wait for every shard's leader, and leave the upgrade's own minutes as they are.

**Tests.** `TestARecordOutranksTheDeleteOfItsIDInAnyRegion`, `TestDeletesCountAfterTwoUpgrades`, `TestWritersAreFoundAcrossManyGaps`, and `TestAMirrorEqualsTheServerThoughIDsAreUsedAgain` for the recipe.
