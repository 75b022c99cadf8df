# The first file after the upgrade undoes a wide edit

**Found by** a model testing the fixes of imports.

**How it showed.** 0.3.0 had imported an export with `--overwrite`. After the upgrade, the nightly file undid the status of an edit of six fields.

**Cause.** The search for an earlier row gave up past six differing cells, and then trusted the row.

**Fix.** Past that limit, fields that the row lacks are taken as a technician's. If more than six others differ, the row is doubted.

**Cost.** A record's first row after the upgrade makes a conflict if it changes seven cells or more. Importing the last file again first, as the changelog says, avoids that.

**Test.** `TestARowThatTakesBackAWideEditIsDoubted`. It fails without the fix.
