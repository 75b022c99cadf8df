# A cluster could prune the attachments that another epoch was backing up

**Found by** a model reading what a lost site does if it returns with a quorum of its own.

**Cause.** All chains share the attachments, and each is copied before the list that names it. Pruning spared an unlisted one only if its own cluster had it. So the returned site, or a rehearsal, could delete one that the real cluster had just copied. `verify` would then name it as missing.

**Fix.** No attachment is pruned while the place has points of another epoch. After an ordinary restore that delays little, since the old chain holds its attachments until it is pruned itself.

**Left as it is.** A cluster deletes another epoch's chain once that has had no point for all of `--keep`, even a later epoch's. Nothing tells a rehearsal from the real cluster, and erased values must leave a rehearsal's chain too.
A pass that is already deleting does not notice a chain that begins meanwhile.

**Test.** `TestPruningSparesWhatAnotherEpochIsCopying`.
