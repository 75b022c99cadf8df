# A store whose start is erased is refused for its key

**Found by** a model testing the fixes of the tablet's file.

**How it showed.** With its first 128 kB erased, a store without a key gave `ErrWrongKey` for good.

**Cause.** Only the first 32 pages could prove the key.

**Fix.** As many again are spread over the rest of the file. Reading all of it would make each wrong key cost seconds.

**Cost.** A few more reads before a refusal.

**Test.** `TestStoreOpensAfterLosingItsStartOrItsEnd`. It fails without the fix.
