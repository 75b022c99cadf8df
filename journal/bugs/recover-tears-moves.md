# `recover` lost or doubled a record that had moved

**Cause.** Each surviving shard ends at its own moment. One could have a step of a move, or of a review across regions, without the step before it in another. One survivor that was down was enough.

**Fix.** Each side notes what the other would need, and [package `mend`](../../internal/server/backup/mend/mend.go) takes the lost steps again before the new cluster is formed.

| Lost | Noted by the other side | Mended by |
|---|---|---|
| The arrival | The record, in the source's history | Putting it in the target |
| The departure | The id's last move out of each of up to 64 regions, under its hash | A redirect in place of the stale copy |
| A review's edit | The item, in its shard's history | Listing it again |
| A review's claim | The claim, beside the attempt | Dropping the item |

A record can so hold edits whose receipts are lost. Its numbers and lists are noted as totals, so an add that is offered again meets a conflict. Other edits apply as after any restore, and the record is named.

**What was weighed.** A row that stays until every replica of the target has the arrival needs polling, and breaks P9 while a node is down. The history is trimmed already, and counts against the log's limit. The price is one more uncompressed copy of each moved record, which was not timed.

**Wrong guesses.** The last move alone is not enough: a move that both sides have lost hides the stale copy. And a shard's position does not prove that it has a step, since a leader that was cut off has an uncommitted entry there.

**What remains.** If the source was trimmed while the survivor was behind, the record is on no disk. `recover` then names it and refuses. Moves from before the upgrade to 0.5.0 have no notes: a loss is refused likewise, but a double is not found.

**Tests.** Those of `mend` cut each shard's log at will. `TestRecoverMendsTheMovesThatASurvivorHasMissed` uses the real programs. They replace a test that tried ten times to tear a move by timing, and failed if none tore: once in 36 runs.
