# `recover` on survivors of 0.5.0 counted an add twice

**Found by** an independent tester (a model), as `recover-on-old-nodes-doubles-add`.

**How it showed.** The server had 20 hours for 15, with no problem on the tablet.

**Cause.** [The new mending](../mended-edits.md) caused it. It runs in the command, and writes notes that nodes of 0.5.0 ignore, in place of those that they obeyed.

**Fix.** If it has had to mend a move, `recover` refuses until such survivors have been restarted with this program. To write the old notes too would have kept the old bugs.

**Cost.** One restart and a second run, in a disaster during an upgrade.

**Tests.** `TestRecoverMendsNoMoveForSurvivorsOf050`.
