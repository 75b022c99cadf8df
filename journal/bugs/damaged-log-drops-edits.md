# Damage to the log drops later edits in silence

**Found by** a model testing the tablet library.

**How it showed.** One flipped bit in `STORE-wal` after a kill lost 46 of 50 edits, with no problem.

**Cause.** SQLite takes the first bad frame for the log's end. A power cut leaves such frames too, and nothing outside the log said how much of it had been synced.

**Fix.** After each sync of the log, `STORE-synced` notes its salt and length. A bad frame within that length is damage. The store is then rebuilt as of the last commit before it, the edits and problems that lie behind it are added, and a `store_damaged` problem says that some may be gone. The same problem reports rows that a damaged page took from `problems`, or from both tables of edits.

**Cost.** One small write for each durable commit, with no sync. A log that 0.3.0 left has no note, and after a power cut the note may be behind; damage past it still passes for the end.

**Test.** `TestDamagedLogIsReportedAndLaterEditsSurvive` and `TestLostProblemsAreReported`. Both fail on 0.3.0.

**Rejected.** A checkpoint after each `Apply` takes two more syncs, and a reader can hold it back. Applying every sound frame behind the damage mixes pages of different commits, which could send an edit twice.
