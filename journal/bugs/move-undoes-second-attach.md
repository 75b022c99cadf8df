# A file that is attached again is unreadable if its record moves before the upload

**Found by** a model testing this round's fixes of restore and of file references.

**How it showed.** A record named a file that its writer never uploaded. Another attached the same file, and the record moved before that upload. Downloads answered `not_uploaded` for good.

**Cause.** A move carried a reference's sponsors and claims, but not its rewriters, nor the time from which their uploads count.

**Fix.** It carries those too.

**Cost.** Only such rows grow.

**Test.** `TestAFileThatIsAttachedAgainMovesWithItsRecordBeforeItsUpload`.
