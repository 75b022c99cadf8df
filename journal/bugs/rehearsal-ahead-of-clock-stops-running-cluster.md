# An undeclared rehearsal stops a running cluster whose epoch is ahead of the clock

**Found by** an independent tester (a model), as a regression from the fix of [higher-epoch-stops-no-old-node](higher-epoch-stops-no-old-node.md).

**How it shows.** A drill without `--rehearsal` cannot reach the real node at its release. One tablet then goes from the drill to that node, which exits.

**Cause.** Such an epoch is no time, so the restored cluster gives the proof of `--replace`. It no longer does if `restore` has seen the real nodes.

**Open** if they were out of reach throughout. The fix stays, since the bug before it lost writes. Left to try: have the release demand `--replace` or `--rehearsal`.
