# Rows that an erasure cut short said that the store was closed

**Found by** the model that fixed [erasure-fails-select](erasure-fails-select.md), as what that fix left.

**How it showed.** A `Select` that had yielded a row ended with `ErrClosed`, on an open client.

**Cause.** Rows had one error for every end of their store.

**Fix.** They end with `ErrErased`. A watched query of the other languages starts again, as before.

**Rejected.** Letting them finish would let an app put off an erasure for ever. Ending them quietly would pass off part of an answer as all of it.

**Cost.** None.

**Test.** `TestRowsThatAnErasureCutsShortSaySo`.
