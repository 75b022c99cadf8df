# An undeclared rehearsal stops a running cluster whose epoch is ahead of the clock

**Found by** an independent tester (a model), as a regression from the fix of [higher-epoch-stops-no-old-node](higher-epoch-stops-no-old-node.md).

**How it showed.** A drill without `--rehearsal` could not reach the real node at its release. One tablet then went from the drill to that node, which exited.

**Cause.** Such an epoch is no time, so the restored cluster gives the proof of `--replace`. It no longer does if `restore` has seen the real nodes.

**Fix.** If an old node's machine does not answer, [the release needs `--replace` or `--rehearsal`](../takeover.md#machines-that-do-not-answer). A drill at which every address refuses the connection has found the real nodes [down](undeclared-rehearsal-stops-cluster.md).

**Cost.** A script that restores after the loss of whole machines needs `tablets release --replace`.

**Test.** `TestOldNodesThatAreOutOfReachNeedTheOperatorsWord`, which fails without the fix.
