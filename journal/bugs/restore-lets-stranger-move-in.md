# An edit of a lost record reaches another that moves after the restore

**Found by** a developer (a model), as what is left of [another bug](restore-brings-back-stranger.md).

**How it shows.** A restore loses a record. Another with its id then moves in, and gets the first one's edits. Or the first had been put in a deleted one's place, and that one is back and moves out, or has done so in the backup of a second restore.

**Cause.** The server has the same state, and the edit the same bytes, when the office repeats a lost move of the edit's own record, as the runbook tells it to. Refusing both would fail the edits of every order that was reassigned after the backup.

**What would fix it.** An identity in every downloaded record, at [its cost](../record-identity.md). That would refuse the edits of each record that the office creates again.

**Tried.** Listing every record under a used id as a successor, moved or not, made two of the three stories pass: all but the stranger that moves in. It was left out. Ids are used again in plain work, as by each row that PostgreSQL sends back to a region. Such a table's list would stay full, push out the successors that have moved, be read at every sync, and go whole to each tablet of 0.5.0 every time, at 15 kB.
Refusing only the arrivals after `tablets release` was not built. It would fail the edits of every order that the office reassigns again a little late.

The fix of the other bug also knows nothing of redirects that 0.5.0 left, nor of more than a table's last 1,024 successors.

**Fix.** 0.7.0 refuses both: the call is [parked](../park-after-restore.md), and the office decides. The same rule ends `overwrite-behind-undone-move-doubles-retry`, `restore-hides-waiting-edit-of-moved-record` and `restore-stories-disagree`.

**Test.** `TestEditOfALostRecordDoesNotReachAStrangerThatMovesAfterTheRestore`, and the three stories of `restore-lets-stranger-move-in`.
