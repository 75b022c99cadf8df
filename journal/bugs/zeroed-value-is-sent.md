# A zeroed page within one value of an edit was sent

**Found by** the model that fixed [zeroed-page-passes-checksum](zeroed-page-passes-checksum.md), which left it open.

**How it showed.** In a store without a key, an edit whose last page was zeroed still decoded, and went to the server. A problem or a downloaded record with such a page showed the zeros.

**Cause.** The checksum of zeros is zeros. SQLite notices a zeroed page that should have a header or name the next page, but the last page of a long row has neither.

**Fix.** So only a row's end can be zeroed unseen, and a checksum for each edit is more than it takes. The rows of `edit_values` and `problems` end in a column that is never zero, and every read of an edit or problem checks it (`sqlstore/zeroed.go`). The check of the whole file also compares each long record that ends in a zero with its group's digest, or with its edits.

The migration writes the column into every row. An edit that was zeroed before then is told by a zero byte in its JSON. A repair that precedes a migration now drops such edits first: the migration's mends had read them, and failed `Open` for good.

**Cost.** Two bytes for each edit and problem. The migration rewrites both tables once, which takes room for them in the log. The daily check reads the records once more. A zeroed record shows until that check, which also follows any outside write.

**Test.** `TestZeroedEndOfAValueIsNotSent`, `TestZeroedEndOfAProblemIsReported`, `TestZeroedEndOfARecordIsFetchedAgain` and `TestZeroedEndOfAnEditOfAnEarlierReleaseIsNotSent` fail without the fix. `TestValueOfZerosIsNoDamage` guards the other side.
