# One passing read error destroys an edit during a rebuild

**Found by** a model testing the tablet library.

**How it showed.** A single EIO while a sound store was being encrypted left a queued put without its values.

**Cause.** SQLite reports EIO as corruption, and the copy never tried a row twice. A failed read of the header also passed for a wrong key.

**Fix.** The rebuild reads each block up to three times. Before the new file replaces the old, it tries every failed block again, and starts over if one now reads. After a gap it also goes back for the rows that its growing steps passed over.

**Cost.** 110 ms for each block that stays unreadable.

**Test.** `TestReadThatFailsAndThenWorksIsNoDamage`. It tests new code, so it cannot run on 0.3.0.
