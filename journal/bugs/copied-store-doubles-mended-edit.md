# A copy of a store doubles an edit that `recover` has kept in a moved record

**Found by** the model that built [mending](../mended-edits.md), by reading.

**How it shows.** A store is copied with a waiting add. The original sends it, and the record moves while a survivor is down. After `recover`, another user syncs on the copy, and then the author. The add counts twice.

**Cause.** The copy has never sent the edit, and the region has lost the original's upload, by which it would know the copy. If the author syncs first, or another region knows the original, the edit is parked.

**Fix.** A refusal. An add or an append of a mended record is `outcome_unknown` if its writer made it before learning of the recovery, and has no receipt from then. `Upload.made_since` tells that without a clock. Other edits do not double, and apply.

**Cost.** Adds that no copy had sent are parked too, and the office applies them by force. That was [so already](recover-parks-unanswered-edit.md) for those in a tablet's first request. A lookup for each add from before a restore.

**Test.** `TestAnAddThatACopyOfItsStoreMayHaveSavedInAMendedRecordGoesToTheOffice`.
