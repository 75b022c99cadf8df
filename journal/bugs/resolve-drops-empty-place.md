# A resolution did not restore an empty place

**Found by** a model testing release 0.3.0.

**How it showed.** `resolve --keep lost` dropped the conflict and left the place as it was.

**Cause.** As in [refused-apply-drops-empty-place](refused-apply-drops-empty-place.md).

**Fix.** The same, which also covers the conflicts in receipts.

**Test.** `TestAnEmptyPlaceCrossesBetweenNodes`.
