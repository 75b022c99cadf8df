# `--keep lost` followed another record's redirect, and edited that record

**Found by** a model testing the core.

**How it showed.** Pole A moved from east to west, left a conflict in east, and was deleted. Pole B, with the same id, moved through east to west. The conflict showed B, and `--keep lost` deleted it.

**Cause.** A conflict's record was whatever the id's latest move from its region had taken.

**Fix.** A conflict's id is a position of its shard. If the record's id has ended in the region since then, or the conflict is `deleted`, its record is gone. A record that has moved in or on is then not shown, and the leader refuses a resolution that would edit it.
A record that has been put in the region itself still takes the lost values, since the refusal for a missing record says to put one first.

**Cost.** One more look-up for a conflict that is shown or resolved. Ends from before this release are not known.

**Test.** `TestAResolutionReachesNoRecordThatHasPassedThroughItsRegion`.
