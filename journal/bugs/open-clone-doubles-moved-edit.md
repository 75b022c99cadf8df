# A store that was copied while open doubled an edit whose record had moved

**Found by** a model testing the tablet library.

**How it showed.** One add of 8 left 16, after both copies had followed the record to its new region.

**Cause.** The copy sends no guard in the region that a call follows its record to. The original changed its writer there, and sent the call again under the new one.

**First fix.** A chain that had changed its writer parked every call that followed a record into it. That included calls made since the store was opened, which the manual says are saved.

**Fix.** The copy sends its guard in that region too (`guardFollowers`), so the original's claim there settles it.

**Cost.** One more empty upload, if the app was killed with an edit unsent and its record has moved.

**Tests.** `TestCloneSavesANewEditThatFollowsItsRecord` and `TestCopyOfAnOpenStoreDoublesNoEditThatFollowsItsRecord`.
