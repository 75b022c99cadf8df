# A garbled need that equals the one above stays

**Found by** the fix of [rebuild-fills-empty-values](rebuild-fills-empty-values.md).

**How it showed.** Only in the code: records below its wrong start stayed hidden until `SetNeeds`.

**Cause.** By the needs alone, it cannot be told from two equal needs.

**Fix.** The conversion widens it if the store holds its table's first group, which the true need would have fetched, or no group yet.

**Cost.** Two needs that really were equal may then show more records until `SetNeeds`. One whose first group was garbled too was [mended later](garbled-need-with-garbled-group.md).

**Test.** `TestANeedThatEqualsTheOneAboveIsWidenedIfItsTableIsHeldFromTheStart`, on rows that it writes itself.
