# A restore took a trial's CA, if no operator had touched the real cluster since

**Found by** a model testing restores.

**How it showed.** Every tablet failed on an unknown authority after the real restore.

**Cause.** The restore asked which keys count only if a file's time showed that the backup's cluster had gone on. A cluster that only serves tablets leaves no such time.

**Fix.** It asks for `--keys-from` whenever the keys were changed in another epoch than the backup's, later or earlier. The comparison of clocks is gone. Having nodes write the time now and then would fail once their disks are lost.

**Cost.** Restoring a backup from before a real restore that has since rotated its keys needs `--keys-from` in place of `--old-dir`.

**Test.** `TestARestoreAsksBeforeItTakesKeysThatAnotherEpochChanged`, which fails without the fix. It replaces a test that expected the keys to be taken without a question.
