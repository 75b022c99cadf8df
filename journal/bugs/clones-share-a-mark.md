# A clone took its twin's add for its own

**Found by** the checker, in `TestServersHaveNoDataRace/14`: a tablet did not show its own append once. No release has it, and the edit was saved later.

**Cause.** A watermark named an applied add by its record and its time alone. The kept stores showed that the two copies had edited one record in the same millisecond, one with an add and one with an append.

**Fix.** The mark also covers the operation, and each field's name and value. That left equal adds, which no content can tell apart. So each add carries a *salt*, 32 random bits of the opening in which it was made, and a copy begins a new opening.

**Rejected.** Matching only the adds from before this opening fails once the app has been restarted. The upload's nonce is free, but is only of its first call. A salt of its own for each add would not compress.

**Cost.** Five bytes for each add or append, before compression. Adds that 0.4.0 queued have none.

**Tests.** `TestAnAddsMarkTellsItFromOthersOfTheSameMoment`, `TestACopysEqualAddOfTheSameMillisecondDoesNotHideOnesOwn`.
