# A restored store sent a photo that had been replaced

**Found by** a model testing this release's fixes.

**How it showed.** A slow attach stood by behind a retake when the store was backed up. The original synced, and another user attached a photo. The restored store parked the retake, and sent the discarded photo over the other user's.

**Cause.** Parking takes an edit out of the queue, which a late patch took to mean that it had never applied.

**Fix.** Before an edit is parked, the late patches that stand by for it, or for an edit behind it, are marked (`lateBeforeParking`). They are parked in place of being sent, also if their copy ends later.

**Cost.** The column `late.doomed` has a third value. A patch behind an edit that is parked for damage or an unknown author is parked too, as `sequence_reused`.

**Test.** `TestACopyParksAnAttachWithTheEditThatReplacedIt`.
