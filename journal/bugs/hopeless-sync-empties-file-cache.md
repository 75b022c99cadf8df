# A sync evicted every file, though that could not make room

**Found by** an independent tester (a model), in the fix of [cached-photos-keep-records-out](cached-photos-keep-records-out.md).

**How it showed.** Something else had taken the disk far below the reserve. A sync evicted all 21 cached files, and still brought no record.

**Cause.** The cache did not compare what it could free with what was lacking.

**Fix.** It evicts nothing unless that brings the reserve back. A need that is larger than the disk still takes all files, since its size is not known before.

**Cost.** None.

**Test.** The script of this name in `internal/lab/openbugs`, which must pass.
