# An unreadable sector in the log locks the store

**Found by** a model testing the tablet library.

**How it showed.** Every `Open` blamed the list of tables, although the main file was sound.

**Cause.** SQLite's recovery failed at the read, and the rebuild opened the file with the same log.

**Fix.** The rebuild reads the log itself, and an unreadable frame is [damage to the log](damaged-log-drops-edits.md). SQLite never opens such a log, which also keeps it from the nil pointer that the tester once saw there.

**Cost.** None beyond that fix.

**Test.** `TestReadThatFailsAndThenWorksIsNoDamage` shows that such a log counts as damaged. It tests new code, so it cannot run on 0.3.0.
