# One damaged photo made every linked backup unrestorable

**Found by** a model following leads on backups in release 0.3.0.

**How it showed.** `restore` refused three backups for one flipped bit.

**Cause.** It checked every attachment before it began.

**Fix.** It checks the records first, and each attachment as it sends it. Damaged ones are listed, and it exits 1 after all else.

**Cost.** None.

**Tests.** `TestADamagedPhotoCostsARestoreNothingElse`.
