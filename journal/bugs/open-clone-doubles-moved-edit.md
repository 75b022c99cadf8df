# A store that was copied while open doubled an edit whose record had moved

**Found by** a model testing the tablet library.

**How it showed.** One add of 8 left 16, after both copies had followed the record to its new region.

**Cause.** The copy sends no guard in the region that a call follows its record to. The original changed its writer there, and sent the call again under the new one.

**Fix.** A chain notes the last edit at its change of writer (`Chain.SharedRequeued`), and parks calls up to that number which follow their records into it.

**Cost.** Such a call is parked even if no other copy had it.

**Test.** `TestCopyOfAnOpenStoreDoublesNoEditThatFollowsItsRecord`.
