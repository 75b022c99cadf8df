# A store that was cut short never opens

**Found by** a model testing the fixes of the tablet's file.

**How it showed.** Every rebuild failed with "invalid rootpage".

**Cause.** The copy of the list of tables named pages beyond the file's end.

**Fix.** The rebuild's view of the file reaches to the last root, and the missing pages read as damaged.

**Cost.** None.

**Test.** `TestStoreOpensAfterLosingItsStartOrItsEnd`. It fails without the fix.
