# A mirror dropped a record whose id had been deleted in another region

**Found by** a model testing the office. A second model found what the first fix had left.

**How it showed.** Order 17 was made in the wrong region, deleted, and made again on a quieter shard. The new record's revision was below the delete's, so a mirror with one row for each id, as 0.3.0's manual has it, ignored it.

**Cause.** A revision was a position, and each shard counts its own. Only a move carried one shard's count to another.

**The first fix, in 0.4.0,** was a *floor* in the meta shard. A delete was acknowledged once the floor had reached its position, and a create read the floor and committed above it.
But readers could see the delete between its commit and the floor's. A sender who had *read* it still got the lower revision, about once in 200 tries when the deleter hung up.
We had called that a race which no numbering can serve, and were wrong. The floor also [leaked other shards' counts](position-counts-other-shards-calls.md).

**Fix.** A delete takes a revision that the floor covered before it committed, so there is no moment between. [The floor](../floor.md) has the design, its proof and the other options.

**What no numbering can serve.** Two live records with one id: put in east, put in west, patch and delete in east leaves west's record, whose only change is the oldest but one. One row cannot hold both.
Refusing the second put would take a directory of all ids, and would break ids that are only unique within a region, which the manual allows. The recipe by region, type and id serves this. A second model confirmed that.

Revisions that earlier releases have given stay as they are, and a cluster keeps 0.4.0's way until its last node is upgraded.

**Tests.** `TestARecordOutranksADeleteThatTheMetaShardMissed`, `TestARecordOutranksTheDeleteOfItsIDInAnyRegion`, `TestAnIDsRevisionsRiseWhateverItsShardsDo`, `TestDeletesCountAfterTwoUpgrades`, and `TestAMirrorEqualsTheServerThoughIDsAreUsedAgain` for the recipe.
The first forces the race, by taking the meta shard away. A test in which 1,500 deleters hung up passed without the fix too, and was dropped.
