# After the upgrade, a doubted field stops following its file

**Found by** a model testing the fixes of imports.

**How it showed.** A cell that was emptied, or went back to an earlier value, in the first file after the upgrade made a conflict. So did every later value of that field.

**Cause.** 0.3.0's memory cannot tell its own imports from an export's, so the value in a doubted cell counts as another writer's. No later row has agreed with it, so none may replace it.

**Why the server cannot tell.** The tester's idea, to remember the held value as agreed, was worked through and not built. If that value is a technician's, the file's next new value would replace it unseen, which is the loss that the doubt prevents.

A second look agreed, and showed that no guess is safe. On 0.3.0's own code, these three histories leave the same record and the same imprint, `0100047a64626e690211de2c8252e6c70cc053`:

- a file gives `a=1`, and the next `a=2`;
- a file gives `a=1`, and an export is edited to `a=2` and imported;
- a file gives `a=1`, a technician sets `a=2`, and an export is imported with `--overwrite`.

The files `a=1` and then `a=3` must apply in the first, and must make a conflict in the others. A first import and a first export likewise leave one imprint, which is the case of the emptied cell.
The log cannot decide either: it does not say which writes were imports, and is trimmed.

**Fix.** The default stays a conflict, which loses nothing. The operator knows what the server cannot, and says it with `import --baseline`: what 0.3.0 credits to imports is this file's own, and no older file will come again.
It is an ordinary import that first drops the record's doubts. So it can be given with the first file after the upgrade, or after conflicts have shown, and does nothing to a record that has no doubts.
The same flag ends [the conflicts of returning rows](step-4-does-not-stop-frozen-fields.md) and [the refusal to move back](import-cannot-move-back-after-upgrade.md).

The first design made every value in which the record agrees with the file the file's own. An operator follows upgrade steps for all records at once, so that would have handed over each technician's value that the file had caught up with. Values that are known to be another writer's stay so.

**Cost.** One upgrade step. A field that the first row froze under 0.4.0 has lost its credit, so one of its conflicts must be resolved with `--keep lost`.

**Test.** `TestABaselineEndsTheDoubtsAboutAnEarlierRelease`.
