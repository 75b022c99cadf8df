# A restore takes the keys of a trial restore

**Found by** a model testing the operator's tools.

**How it showed.** The CA was rotated in a restore on trial, and the operator credential in the real cluster. The real restore took the trial's keys: the retired credential worked, and no tablet could connect.

**Cause.** Keys were ordered by their generation. But each epoch counts on from the backup by itself.

**Fix.** An authority notes a mark (epoch, generation, and a hash of the accepted keys) at each step of a rotation and at each restore, and a node's `access.json` has its own. A restore takes the keys that descend from all the others, so renewals in a trial count for nothing. It refuses if none do, or if only an earlier restore changed them and the backup's cluster is seen to have run after that began. `--keys-from` then names the folder that counts.

**What remained.** If only a trial changed its keys, and nothing showed that the real cluster went on, the trial's keys were taken. [A later fix](restore-takes-ca-of-trial.md) asks then too.

**Cost.** New members in `authority.json` and `access.json`, which earlier releases ignore. Keys that 0.3.0 rotated after a restore have no marks, so restoring a backup from before that restore needs `--keys-from`.

**Tests.** `TestARestoreTakesNoKeysOfATrialInPlaceOfTheClusters`, which fails without the fix.
