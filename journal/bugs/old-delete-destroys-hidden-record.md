# A delete that 0.3.0 had queued destroyed a record that its author could not see

**Found by** a developer (a model), as what is left of [another bug](old-sealed-upload-overwrites-unseen.md). It is 0.3.0's own.

**How it showed.** The app dropped a need, deleted or patched one of its records before the next sync, and set the need again. After the upgrade the edit applied, and no conflict had the old values.

**Cause.** 0.3.0 wrote that the author had seen the hidden record. The row equals that of an edit of a record in view.

**Fix.** Each record's first waiting edit lists what it has replaced or deleted as the problem `overwrote`, as its puts already did.

**Rejected.** Parking them. Honest edits are nearly all of a queue, and would not reach the office until their authors had made each again.

**Cost.** A needless problem for each record that 0.3.0 had left patched or deleted.

**Left.** A store that 0.4.0 to 0.6.0 has converted no longer says which edits are of 0.3.0.

**Test.** `TestWhat030HasKeptTooLittleOfIsListedOrParked`.
