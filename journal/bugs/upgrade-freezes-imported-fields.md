# After the upgrade, a doubted field stops following its file

**Found by** a model testing the fixes of imports.

**How it showed.** A cell that was emptied, or went back to an earlier value, in the first file after the upgrade made a conflict. So did every later value of that field.

**Cause.** 0.3.0's memory cannot tell its own imports from an export's, so the value in a doubted cell counts as another writer's. No later row has agreed with it, so none may replace it.

**Fix.** None: it is open. The tester's idea, to remember the held value as agreed, was worked through and not built. If that value is a technician's, the file's next new value would replace it unseen, which is the loss that the doubt prevents.

A second look agreed, and showed that no fix is safe. On 0.3.0's own code, these three histories leave the same record and the same imprint, `0100047a64626e690211de2c8252e6c70cc053`:

- a file gives `a=1`, and the next `a=2`;
- a file gives `a=1`, and an export is edited to `a=2` and imported;
- a file gives `a=1`, a technician sets `a=2`, and an export is imported with `--overwrite`.

The files `a=1` and then `a=3` must apply in the first, and must make a conflict in the others. A first import and a first export likewise leave one imprint, which is the case of the emptied cell.
The log cannot decide either: it does not say which writes were imports, and is trimmed.

**Cost.** Conflicts, until the office applies a lost value or imports with `--overwrite`. Importing the last file again right after the upgrade avoids most, and lets a field [follow again](step-4-does-not-stop-frozen-fields.md) after the rest.

**Test.** The script in `internal/lab/openbugs`, which is expected to fail.
