# The last of three overlapping attaches vanished

**Found by** a model testing the tablet library with random stories.

**How it showed.** Three attaches to one field overlapped, and a sync ran before the last copy ended. `Attach` succeeded, the server kept the second photo, and no problem named the third.

**Cause.** An edit was known as an earlier attach's only while that attach's row of `late` existed. Once the row was deleted, its edit passed for a later one, and the open attaches gave way to it.

**Fix.** An ended row stays while a later call's row is open (`sweepLate` in `sqlstore/late.go`).

**The same loss by another way.** A retake was also dropped if a form that carried an unsaved value of the field was put during the copy, that value's edit was withdrawn, and the retake's claim changed meanwhile. `writer.apply` now notes what a put carries before it turns the put into a patch.

**Cost.** None to speak of.

**Test.** `TestOverlappingAttachesOfALoneWriter`.
