# A leader's clock that jumped trimmed young log

**Found by** a model checking the promises on the test build. Minute-old changes were trimmed, and a feed cursor expired.

**Cause.** The policy's age was taken from the leader's own clock.

**Fix.** It is taken from [the time of a majority](clock-jump-doubles-write.md), and entries are stamped with that.

**Cost.** None beyond the vote.

**Test.** `TestOneWrongClockNeitherStampsNorTrims`.
