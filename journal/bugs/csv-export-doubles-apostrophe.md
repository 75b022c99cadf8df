# CSV exports double a leading apostrophe

**Found by** a model testing import and export.

**How it showed.** `'s-Gravenweg` was exported as `''s-Gravenweg`, and lost its apostrophe if typed into an export.

**Cause.** Every leading apostrophe was guarded, so that an import could drop any.

**Fix.** It is guarded only before a formula's sign or a quote. Exports without `_exported`, which earlier releases wrote, are read as before.

**Cost.** None.

**Test.** `TestALeadingApostropheIsText`, which fails without the fix, and `TestGuardChangesOnlyWhatItMustAndIsUndone`.
