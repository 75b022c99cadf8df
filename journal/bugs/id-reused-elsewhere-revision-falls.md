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

**A delete that was never acknowledged** left the floor behind for good, though everyone could see it: the request ended with its link, or the leader died, between the two commits. An entry with a delete now notes its position,
and a leader's upkeep raises the floor to that after a failed request and when it takes a shard over. That takes a second or two.

**What no numbering can serve.** Two live records with one id: put in east, put in west, patch and delete in east leaves west's record, whose only change is the oldest but one. One row cannot hold both.
Refusing the second put would take a directory of all ids, and would break ids that are only unique within a region, which the manual allows. The recipe by region, type and id serves this.

A second model confirmed that.

**Still open.** That model refuted our claim that a create which races with the delete's request is the same case. A sender who has *read* the delete knows that the two records never overlapped, and can still get the lower revision.
`internal/lab/openbugs/testdata/id-reused-elsewhere-revision-falls` shows it on one node, about once in 200 tries. A fix that was not built: every read of a shard waits until the floor has passed the shard's last delete, at the cost of a meta commit for readers after each delete.
Raising the floor before the delete commits would close it too, but the delete's position is not known until then.
Creates jump to each reservation and so overtake it, and the leader would have to hold its whole shard for a commit in the meta shard, in nearly every batch of a storm. That is from reasoning, and was not built.

Revisions that 0.3.0 has given stay as they are. So do those of creates during an upgrade, and in the second or two after it, until each shard has raised the floor for its earlier deletes.
Closing those seconds would make every create wait for every shard's leader, and leave the upgrade's own minutes as they are.

**Tests.** `TestARecordOutranksTheDeleteOfItsIDInAnyRegion`, `TestARecordOutranksADeleteThatWasNeverAcknowledged`, `TestDeletesCountAfterTwoUpgrades`, `TestWritersAreFoundAcrossManyGaps`, and `TestAMirrorEqualsTheServerThoughIDsAreUsedAgain` for the recipe.
