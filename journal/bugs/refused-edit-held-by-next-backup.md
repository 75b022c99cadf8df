# An edit that one restored cluster refused stays rejected when the next backup holds it

**Found by** a model that shrank the story of [parked-without-a-copy](parked-without-a-copy.md).

**How it showed.** A tablet saved an add between two backups. The older one was restored, and refused the add when it was offered again, since the token had lost the region. Then the newer one was restored. The record has the add, and the tablet lists it as `rejected`, so applying it again doubles it.

**Cause.** A problem is corrected by the receipt that its upload gets from the next restored cluster. An upload that is refused whole is not retained, so nothing asks.

**Open.** No fix was tried. Retaining the upload is the idea, but a backup of the history that refused it has later numbers of its writer and not this one. Its answer would pass for the work of another copy of the store.

**Test.** The script `refused-edit-held-by-next-backup`, which is expected to fail.
