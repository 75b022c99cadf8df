# A total that a program sends again after a restore counted a tablet's add twice

**Found by** the model that fixed [import-after-restore-doubles-adds](import-after-restore-doubles-adds.md), as what that fix left.

**How it showed.** A tablet added 8 hours, and an office program wrote the record back with that total. After a restore the program sent its put again before the tablet returned: 16 hours, with no conflict. The manual had such a program wait.

**Cause.** Only a file's row noted that it had written what may be a total.

**Fix.** On a restored cluster, each number or list that an import or an office program changes is noted in the record's imprint, apart from the values that imports merge against (`decide/totals.go`). An add that is offered again applies only on top of that value or the present one, and is a conflict otherwise.
A tablet's own puts and patches are not noted. They say what they replace, so one that rests on a lost add meets a conflict itself.

**Rejected.** No note at all: the server could then only refuse each add whose field has changed, which includes every add by two tablets. An epoch in the note: the server cannot tell in which epoch an add was first saved.

**A first version** also noted the puts of 0.1.0 tablets, which have no calls either. A tablet's add then lost to its own put, and `TestStoresOfEarlierReleases` failed.

**Cost.** A restored cluster reads an imprint for each put and patch of the office, for good, and writes one if a number or a list changes. Not timed. A cluster that has never been restored does neither.
After a second restore old notes count too, so of two tablets that added to such a field side by side, the later to return meets a conflict, which the office can apply.

**Test.** `TestNoWayOfSettingATotalDoublesAnAddAfterARestore`, which fails without the fix.
