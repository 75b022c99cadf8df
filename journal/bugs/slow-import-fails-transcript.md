# A test of the manual fails if an import takes over a second

**Found by** a full CI run at a load average near 200, in `TestTwoTabletsConvergeOnImportedFilesAcrossAKill`.

**How it showed.** The transcript had one more line, "4 rows read".

**Cause.** An import reports its progress from its first second on. That is right, and the test was wrong to depend on the machine's speed. Every transcript with an import had the same weakness.

**Fix.** `doctest` leaves out exactly those lines before it compares. Everything else must still match.

**Cost.** None.

**Test.** `TestASlowImportPrintsWhatAQuickOneDoes`, which fails without the fix.
