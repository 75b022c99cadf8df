# A saved add showed twice behind an unsaved edit

**Found by** a model testing the tablet library. The tablet showed 16 hours for 8 after a cut sync.

**Cause.** Once one edit was laid over the copy, so were all later ones, even those that the copy held.

**Fix.** A saved edit that the row in the copy holds is skipped, whatever lies before it.

**Cost.** None.

**Test.** `TestSavedAddShowsOnceBehindAnUnsavedEdit`.
