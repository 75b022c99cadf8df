# A clone took its twin's add for its own

**Found by** the checker, in `TestServersHaveNoDataRace/14`: a tablet did not show its own append once. No release has it, and the edit was saved later.

**Cause.** A watermark named an applied add by its record and its time alone. The kept stores showed that the two copies had edited one record in the same millisecond, one with an add and one with an append.

**Fix.** The mark also covers the operation, and each field's name and value. Two equal adds in one millisecond are still shown as one until the second has its receipt.

**Test.** `TestAnAddsMarkTellsItFromOthersOfTheSameMoment`.
