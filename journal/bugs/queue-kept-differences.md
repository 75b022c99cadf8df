# Puts lost values, and edits conflicted with their own tablet, behind a call that failed

**Found by** a model that played random stories through the library.

**How it showed.** With one user and no fault, the office moved an order, so that one of three offline calls failed and the others followed the order.

- A later put of `power: on` was saved with no problem, and the server had `off`.
- Later patches met `overwrote` against the failed call's values. Where the server wins, `status=done` did not apply.

After a restore, a put lost the fields that it shared with an earlier edit which then failed.

**Cause.** An edit was stored as its difference from the earlier ones, and repaired when one failed. The repair looked for the record and its later edits in the failed call's region, which both had left.

**Fix.** [The queue keeps what each author saw](../queue-redesign.md), and works the later edits out again from that, wherever they are.

An edit that has settled keeps [an outline](../outlines.md) of that. Before it did, a put kept a field that an overwriting put had removed, if that failed after a restore. Edits behind a failed add or overwrite met needless conflicts.

A put that had followed its record kept nothing for the earlier edits in the region that it had left, and so lost their fields if they failed.

Working a draft out again also dropped the place that an overwriting put had seen, if the edit beneath had failed. The record came back at the empty place.

**Tests.** The scripts in `internal/lab/stories/testdata`, and `TestPutKeepsItsFieldsIfAnEarlierEditFailsAfterARestore`.
