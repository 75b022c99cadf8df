# On a PostgreSQL row, a slow `Attach` overwrote a later edit of its field

**Found by** an independent tester (a model). 0.5.0 has it.

**How it showed.** Ana attached a photo that took two seconds to copy, and meanwhile a better one. The row ended with the first.

**Cause.** Requests apply in the order in which they are queued, and this one was drafted at the end of its copy. So it also claimed to have seen what a sync had brought meanwhile.

**Fix.** The store notes the field at the call (`sqlstore/requestlate.go`). If it has changed by the end, other than by an earlier `Attach`, no request is made, and a `kept_server` conflict keeps the file.

**Rejected.** Giving way in silence, as for other records. The later request may yet be refused, and the photo would be lost.

**Cost.** That problem, which the app must dismiss.

**Test.** `TestASlowPhotoReplacesNoLaterValueOfARow`.
