# What 0.3.0 had sealed or drafted replaced values unseen

**Found by** a model that tested an earlier upgrade. It is two bugs.

**An upload sealed from edits of 0.1.0.** Their puts and deletes do not say what their writer saw, which later means overwriting on purpose. [The conversion](upgraded-tablet-queue-overwrites-unseen.md) could mend only those that were not sealed.

**Fix.** It now marks such an upload, which is sent as `first_version`. That is outside the upload's sum. The leader heeds it in calls too, so each becomes a conflict that keeps its values, even with no rival. So does a put of the same upload that overwrites on purpose. `TestEditsOf010That030HasSealedDestroyNothingUnseen` has the real releases.

**A put outside a need that was widened again.** It began as 0.3.0's own bug. Its `Apply` wrote that the author had seen the hidden record, and its own sync destroys the values just the same. The row equals that of a put of a record in view. The script was removed for a time, and a second model called that looser.

**Fix.** The conversion notes each put that is its record's first unsaved edit. When that applies, the tablet lists an `overwrote` conflict with the values that it has replaced or removed (`sqlstore/blindputs.go`).

**Rejected.** Having those puts claim nothing, so that the server makes the conflict. A sealed one cannot change, and where the server's value wins, an honest put would not apply.

**Cost.** One needless problem for each honest put of an existing record that 0.2.0 or 0.3.0 had left unsaved. The office is not told of it.

**Test.** `TestAPutOf030OverAHiddenRecordListsWhatItReplaces`, with the real release.
