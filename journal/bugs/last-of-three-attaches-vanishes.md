# The last of three overlapping attaches vanished

**Found by** a model testing the tablet library with random stories.

**How it showed.** Three attaches to one field overlapped, and a sync ran before the last copy ended. `Attach` succeeded, the server kept the second photo, and no problem named the third.

**Cause.** An edit was known as an earlier attach's only while that attach's row of `late` existed. Once the row was deleted, its edit passed for a later one, and the open attaches gave way to it.

**Fix.** An ended row stays while a later call's row is open (`sweepLate` in `sqlstore/late.go`).

**Left.** A retake is still dropped if a form that carries an unsaved value of the field is put during the copy, that value's edit is withdrawn, and the retake's claim changes meanwhile. In the test's words: `patch +a +b form undo -a -b`, `patch +a +b form -a undo -b`, `patch overwrite +a undo form undo -a`. All three pass if `writer.apply` calls `noteCarried` before it turns a put into a patch.

**Cost.** None to speak of.

**Test.** `TestOverlappingAttachesOfALoneWriter`.
