# A cluster could prune the attachments that another epoch was backing up

**Found by** a model reading what a lost site does if it returns with a quorum of its own.

**Cause.** All chains share the attachments, and each is copied before the list that names it. Pruning spared an unlisted one only if its own cluster had it. So the returned site, or a rehearsal, could delete one that the real cluster had just copied. `verify` would then name it as missing.

**Fix.** No attachment is pruned while the place has points of another epoch. After an ordinary restore that delays little, since the old chain holds its attachments until it is pruned itself.

**Two remainders, since fixed.** A cluster deleted even a later epoch's chain after `--keep`: see [that entry](rival-cluster-prunes-chain.md). And a pass that was already deleting did not notice a chain that began meanwhile. It now looks before each delete, which costs a listing of the chains for each.

**Tests.** `TestPruningSparesWhatAnotherEpochIsCopying`, and `TestPruningSparesWhatAnEpochCopiesThatBeginsMeanwhile`, which fails without that look.
