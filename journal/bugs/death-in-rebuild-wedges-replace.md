# A death during a rebuild wedged `node replace`

**Found by** a model testing the core. Two replacements never ended, and shards stayed at three live copies of five.

**Cause.** The dead node was a holder without a vote. A move waited for ever to give it one, and the planner changes no shard that is moving.

**Fix.** A move passes over a holder that is down and has no vote, until nothing else is left to do. It also stops waiting for a node that goes down meanwhile. The shard ends with as many live voters as if that holder had kept its vote, and the planner then replaces it.

**Cost.** None.

**Test.** `TestAMoveDoesNotWaitForAHolderThatDiedInItsRebuild` tests the choice of step. The case of this name shows the whole.
