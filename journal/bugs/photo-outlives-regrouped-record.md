# A removed photo stayed on a live tablet

**Found by** a model that looked for writes to the copy which note no change of files.

**How it showed.** One edit took a record to another group and removed its photo. On a slow link, the tablet kept the file through all later syncs.

**Cause.** Between the two groups' commits the record stays in view, and a sweep then found that it still named the photo. The second commit deleted that row without a note, and its new row named no file.

**Fix.** Deleting a row that was kept in view notes its record.

**Cost.** One more look-up for each such row. Not timed.

**Tests.** `TestARecordThatLosesItsFileBetweenTwoGroupsIsNoted`.
