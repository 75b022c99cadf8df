# A move followed a rival's second move

**Found by** a model testing the tablet library.

**How it showed.** A tablet moved a record from north to west, offline. The office took it to west and on to south. It ended in south, at the place meant for west, with no problem.

**Cause.** A move that finds its record gone to its own target becomes a patch of the place. That patch then followed like any other.

**Fix.** Its count of hops marks it, and it follows no further. If the record has gone on, the app gets the move as it made it, with the problem `moved`, and the calls after it are aborted. Opening an older store marks such patches.

**Test.** `TestMoveDoesNotFollowARivalOnFromItsTarget`.
