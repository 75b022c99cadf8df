# An edit from a tablet of 0.5.0 reaches another record

**Found by** a model, by reading.

**How it showed.** The office deleted an order, and another with its id passed through the region. That one got the tablet's edits.

**Cause.** Such a tablet does not say when it saw its record.

**Fix.** An id's end notes its time, and an arrival its mover. If another device has moved a record in since the end, a call without an id meets `deleted`, also a lone delete, and its values stay in the conflict.

**Cost.** A lookup for each edit of such a tablet, and 7 bytes for each arrival. Until its app is upgraded, it cannot edit a record that has moved in and taken over a deleted one's id.

| Rejected | Why |
|---|---|
| Let an edit pass that was made after the arrival, if the record has the place and values that it saw | 0.6.0 did this, so that such tablets could edit the record. But two orders often agree in those, and an edit of the old one then has the same bytes |
| Refuse each tablet's first edits of it | The rest of a backlog would still pass |
| Go by the request's cursors | Moves, backlogs and other users' edits come after the download, with new cursors or none |

**Tests.** `TestACallWithoutAPositionThatIsOlderThanADeleteReachesNoOtherRecord`, `TestACallWithoutAPositionFromAnOldCopyReachesNoRecordThatHasMovedIn`.
