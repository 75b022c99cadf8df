# After a restore, a shared tablet hid a record that had been moved away and back

**Found by** a model that played random stories on real stores.

**How it showed.** Ana moved a record south and Ben moved it back. After a restore and Ana's sync, it was in no region's view.

**Cause.** Ana's lost move took the record out of the north's view, so Ben's found nothing there to make its arrival from, and got none.
The same happened whenever the target no longer showed the record: it was not needed, or others had moved the record on or deleted it.

**Fix.** A lost receipt [no longer changes the view](restored-shared-tablet-shows-old-values.md), so the order of the probes does not matter.
Every lost move gets an arrival. If the target has no record, it is empty, until a download brings the record that the move takes from its source (`fillArrivals`).

**Cost.** Each commit of a download makes one more query, over the moves that the store retains. Not timed.

**Since replaced.** Such an arrival lacked the lost adds before the move. [The overlay](../queue-redesign.md) now takes the record from its source each time, with them (`TestALostMoveShowsTheLostAddBeforeIt`).

**Tests.** `TestALostMoveShowsItsRecordThoughTheTabletNoLongerHadIt`, `TestALoneTabletsViewOutlastsEveryRestore`.
