# A copy of a store doubles an edit that `recover` has kept in a moved record

**Found by** the model that built [mending](../mended-edits.md), by reading.

**How it shows.** A store is copied with a waiting add. The original sends it, and the record moves while a survivor is down. After `recover`, another user syncs on the copy, and then the author. The add counts twice.

**Cause.** The copy has never sent the edit, and the region has lost the original's upload, by which it would know the copy. If the author syncs first, or another region knows the original, the edit is parked.

**Open.** No fix was built. A refusal would park every offline tablet's edit of such a record. The options are [those for unanswered edits](recover-parks-unanswered-edit.md).
