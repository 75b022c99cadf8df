# A read failed with "the store is closed" if three erasures overtook it

**Found by** a model fixing the tablet library, and then by a full CI run, in `TestReadsGoOnDuringAnErasure`.

**Cause, from the code.** `Client.use` gave up after three attempts, also if each had only met a store that was being replaced. The test erases ten times.

**Fix.** An attempt whose opening has since been replaced does not count.

**Cost.** None.

**Test.** `TestWorkOutlastsAnyNumberOfReopenings` replaces the opening under ten attempts, and fails without the fix.
