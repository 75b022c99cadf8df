# A workbook's emoji became two replacement characters

**Found by** an independent tester (a model), in release 0.6.0, as `xlsx-escaped-emoji-garbled`.

**How it showed.** Some programs write a character beyond U+FFFF as two escapes, such as `_xD83D__xDEA7_`. The import stored two U+FFFD, with status 0.

**Cause.** Each escape was taken for a character, while it is a unit of UTF-16.

**Fix.** A run of escapes is decoded as UTF-16. A half that is left over rejects its row.

**Test.** `TestAWorkbooksCellIsItsStoredValueOrRejectsItsRow`.
