# A field froze after the upgrade, though the last file had been imported again

**Found by** a model testing the upgrade. It widens [another bug](upgrade-freezes-imported-fields.md).

**How it showed.** Under 0.3.0 the files said `open`, then `busy`. After the upgrade, the last file was imported again. Any night later, the row went back to `open` and made a conflict. So did `done` and `billed` after it, and the record stayed `busy`.

**Cause.** A value that 0.3.0 credits to an import may be a technician's, so a row that 0.3.0 had imported does not replace it. That row then became the last one, and no last row agreed with the record any more.

**Fix.** If a file's row has agreed with the value since the upgrade, the column remembers that through the conflict. A value that no earlier row had then applies, as it would have done without the doubted row. An import that finds another value in the record ends this.

The first conflict stays, unless the file has been [imported with `--baseline`](upgrade-freezes-imported-fields.md). The tester's idea was to trust 0.3.0 once a row repeats its last. But these histories leave the same record and imprint: a file gives `a=1` and then `a=2`; or a file gives `a=1`, a technician sets `a=2`, and an export is imported with `--overwrite`.
A file may then say `a=2` in both, and the old file `a=1` must not apply in the second. `TestImprintsOfAnEarlierReleaseUndoNoEdit` has that history. For the same reason, a record whose rows only alternate among those of 0.3.0 does not follow them.

**Cost.** Eight bytes in the imprint for a field while it is doubted.

**Tests.** `TestARowThatMayBeOldFreezesNoField`, `TestABaselineEndsTheDoubtsAboutAnEarlierRelease`.
