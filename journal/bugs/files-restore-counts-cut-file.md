# `files restore` counted a file that was not stored

**Found by** a model following leads on backups in release 0.3.0.

**How it showed.** A file that was cut short gave "Attachments restored: 1" and status 0.

**Cause.** The file was sent unchecked, and 202 counted as success.

**Fix.** It is checked first, and the answer must say `stored`. `files restore` exits 1 if any file stays lost.

**Cost.** The command reads each file twice.

**Tests.** `TestADamagedPhotoCostsARestoreNothingElse`.
