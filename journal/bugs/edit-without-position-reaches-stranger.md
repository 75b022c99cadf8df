# An edit from a tablet of 0.5.0 reaches another record

**Found by** a model, by reading.

**How it showed.** The office deleted an order, and another with its id passed through the region. That one got the tablet's edits.

**Cause.** Such a tablet does not say when it saw its record.

**Fix in part.** An id's end notes its time, and an arrival its time and its mover. If another device has moved a record in since the end, a call without an id that is older than either meets `deleted`.

A later call may have been made on a copy from before the end. It meets `deleted` too if that record has moved on, or has another place or other values than the edit saw. After a sync the tablet can edit it, wherever it is.

**Cost.** A lookup for each edit of such a tablet, and 7 bytes for each arrival. On a record that has taken over an id, a rival's change or move is `deleted` for it, where it would have merged or followed.

**Left.** If an edit is made after the arrival, and the two records agree in all that it saw, it has the same bytes as one that is meant for the new record.

| Rejected | Why |
|---|---|
| Refuse both | Such tablets could never edit the record |
| Refuse each tablet's first edits of it | Nearly all of those are honest, and the office cannot apply their conflicts. The rest of a backlog would still pass |
| Go by the request's cursors | Moves, backlogs and other users' edits come after the download, with new cursors or none |

**Tests.** `TestACallWithoutAPositionThatIsOlderThanADeleteReachesNoOtherRecord`, `TestACallWithoutAPositionFromAnOldCopyReachesNoRecordThatDiffersOrHasLeft`. The open bug's script shows what is left.
