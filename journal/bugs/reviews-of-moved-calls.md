# Reviews applied a call twice, in part, or although it was dismissed

**Found by** a model testing the office's list before release 0.5.0. Only the last of these was in 0.4.0.

| How it showed | Cause | Fix |
|---|---|---|
| After a crash, a call's delete had applied and every review of the rest got `impossible` | A review was planned before the claim that the crash had left was ended, so it looked for a record that its own part had deleted | A review first has any claim ended, and reads the item again |
| A move took place although it was dismissed. Each review that a rule refused listed a copy of it | A move whose record had moved on was an ordinary write, and then a dismissal. "Making a move twice does no harm" overlooked the other reviewer | It is an attempt under a claim, like any other part. The move's end notes the success, and closing the attempt ends its move first |
| The feed named the office as the author of a reviewed move | A move kept only the reviewer | It keeps both. The target's rules still judge the reviewer |
| A forbidden add was saved and also reviewed | The refusal has no receipt, so a tablet that missed it could send the upload again under a wider token | A tablet's upload that has been listed gets the same refusal for good. Dropping the item instead would be too late once the office has applied it |

**Cost.** One lookup for each new upload of a tablet, and one more call between nodes for each review. Neither was timed.

**Tests.** `TestAListedMoveOfAMovedRecord`, `TestReviewsGoOnAfterACrash` and `TestAListedUploadStaysRefusedUnderAWiderToken`.
