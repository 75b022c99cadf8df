# schema-changes-leave-records-wrong

- **Found by:** An independent tester (a model), as `swapped-column-freezes-field` and `replaced-function-drifts-records`. Its fixer (a model) found the others by reading.
- **How it showed:** After a column was swapped, tablets kept the old one's values and `check` passed. A function that was replaced without `IMMUTABLE` left records in the wrong region. So did a replaced inner function or view, exchanged names, and a new cast to JSON.
- **Cause:** The connector kept to a renamed column although another had its name, and watched only the text of immutable functions.
- **Fix:** A type whose names are in doubt, or whose expressions are not immutable, waits and says why. The fingerprint follows all that the mapping depends on. See [the design](../postgres-schema.md).
- **Cost:** A function that is made again unchanged has its types copied.
- **Test:** `TestATypeWaitsAloneAndSaysWhyUntilItsTroubleEnds`, `TestHoursShowOnceWhileTheirColumnIsSwapped`, `TestChangesOfSchemaThatStreamNothing`, `TestRandomMigrationsLeaveNoRecordWrongInSilence`.
