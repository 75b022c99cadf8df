# A planted fault panicked the leader before the checker could report

**Found by** running CI repeatedly: `TestCheckerCatchesPlantedFaultsInVirtualTime/voting_from_an_old_disk` died now and then with "need non-empty snapshot".

**Cause.** The planted fault forks a shard's history, and the node that returns acknowledges an entry past the new leader's log.

**Fix and test.** Those of [the same panic on the unchanged program](returning-node-stops-shard-after-lost-write.md). The planted test is unchanged, and passed 30 of 30 runs, three at a time on a loaded machine.
