# `trim 0s` kept the newest log if the operator's clock was behind

**Found by** a model testing the core. A removed value stayed readable after a trim that succeeded.

**Cause.** The command turned the age into a time by the operator's clock, and leaders compared that with their own stamps.

**Fix.** The command sends the age, and the node applies it to [the time of a majority](clock-jump-doubles-write.md). Zero goes by position and needs no clock. A node or a leader of an older release still goes by the time.

**Cost.** None.

**Test.** `TestAStampInTheFutureStopsNoTrim` for zero, and `TestOneWrongClockNeitherStampsNorTrims` for an age.
