# A total that a program sends again after a restore counts a tablet's add twice

**Open.** Found by the model that fixed [import-after-restore-doubles-adds](import-after-restore-doubles-adds.md), as what that fix left.

**How it shows.** A tablet adds 8 hours, and an office program writes the record back with that total. After a restore the program sends its put again before the tablet returns: 16 hours, with no conflict. The manual has such a program wait.

**Cause.** Only an import notes that it has written what may be a total.

**Considered, and not built.** The same note for every put and patch. A restored cluster would read and write an imprint for each of them, for good. And tablets' own puts come back too, so their colleagues' adds would meet conflicts where nothing can double.
Without any note, the server could only refuse each add whose field has changed, which includes every add by two tablets. The likeliest fix is the note for the office's writes alone, kept apart from the value that imports merge against.

**Script.** `internal/lab/openbugs/testdata/resent-total-doubles-add`.
