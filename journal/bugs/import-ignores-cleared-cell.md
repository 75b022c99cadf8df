# An emptied cell was ignored

**Found by** a model testing import and export in release 0.3.0.

**How it showed.** A file dropped a value that it had taken over from a tablet. The value stayed, with status 0.

**Cause.** A dropped value was removed if an import had written it, and otherwise passed over.

**Fix.** Otherwise it is now a conflict. In an export, an emptied cell removes the exported value. For the costs, see [the design](../import-again.md#a-second-wrong-guess-one-memory-serves-all-files).

**Tests.** `TestImportingAgainUndoesNoEdit` and `TestNoMixOfImportsUndoesAnEditOrIgnoresAChange`.
