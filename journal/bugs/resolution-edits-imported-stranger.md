# `--keep lost` edited another record, if an import had moved that in or named it

**Found by** a model reading [the fix for other moves](lost-edit-resolved-onto-stranger.md).

**How it showed.** A record left a conflict and was deleted. An import with `--ids unique` moved another with the same id into the region, or a file's row named one that had been moved in. The resolution applied the lost values to that record.

**Cause.** Whether a record had been moved in was read from its imprint, which says so only until an import has placed or named it in the region.

**Fix.** A move's target notes the position of the arrival under a hash of the id, as it does an id's end. A record that has arrived since the end is another.

**Cost.** One more small row, for good, for each id that moves into a region.

**Test.** `TestAResolutionReachesNoRecordThatAnImportHasMovedInOrNamed`, which fails without the fix.
