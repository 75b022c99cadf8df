# After a restore, a cloned store dropped its saved edits without a word

**Found by** a model that played random stories on real stores.

**How it showed.** A copy of a store saved an add, which a restore then lost. The original was back first, and sent two uploads. The copy synced without a problem, and the add was gone.

**Cause.** The two shared a writer, so the original reused the lost upload's number and released it. For an upload that is offered again, `below_mark` counted as proof that the backup holds it.

**Fix.** A watermark notes where each epoch began (`decide/epochs.go`), and `below_mark` names the epochs in which the number was taken. The store notes those in which it had the upload's receipt. With none in common, the upload is parked.
Watermarks and uploads from before this format have no such notes, and count as held, as they did. Edits that were dropped cannot be told any more.

**Ideas dropped.** Keeping only the backup's watermark fails at the next restore, and for a backup of another history. A new writer for each epoch doubles the edits that both copies have queued.
Trusting `below_mark` only behind a later receipt would park 14 days of saved edits on every clone.

**Cost.** A few bytes in a tablet's watermark for each epoch. If both copies retain a lost upload, and the first has offered it again and released it, the second now parks it.

**Test.** `TestCloneParksASavedEditWhoseNumberTheOtherCopyHasReleased`, `TestOldStoreParksASavedEditWhoseNumberAnotherHistoryHasReleased`. `TestReleasedUploadIsHeldThoughItsFirstReceiptWasLost` guards against parking without a copy.
