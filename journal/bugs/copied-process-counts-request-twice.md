# copied-process-counts-request-twice

- **Found by:** A developer (a model), by reading.
- **How it shows:** Two copies of one running app add to the same row. One then shows 9 hours for 7, until its verdict comes. The script plays the copy's mark, and copies no process.
- **Cause:** The copies share their marker, so the row has only the higher number. A store cannot tell whether a number that is not its own comes after its request, and so shows the request.
- **Fix:** A row also names the last 16 other numbers of each marker, so a store finds its own among them. If all 16 are the copy's, the row cannot tell. The request is then parked as `outcome_unknown`, and its verdict takes that problem back.
- **Cost:** The column `grouplog.mark.earlier`. A row that one session has edited several times grows by about 14 bytes for each, up to about 260.
- **Tests:** `TestARequestCountsOnceOnARowThatACopyOfTheRunningAppHasEditedToo`, `TestARowNamesItsLastRequestsThoughAHigherNumberHasApplied` and `TestARequestThatARowsMarksCannotTellOfIsParkedUntilItsVerdict`.

None of these was built:

| Option | Against |
|---|---|
| A mark for each request | Exact, but a row grows by 40 bytes for each request in `keep_days` |
| Give a session marks of that kind once the connector sees it fork | A request from before the copy is still in doubt |
| Take such a number to include the request | It hides a request that has not applied, as `TestTheMarkOfACopyOfTheStoreHidesNoRequest` forbids |
| Take it to include a request that is saved, unless the store has met a fork | Wrong for the copy that has not met it, if the other's request came first |

We first thought that no refusal was open, since a read has to show the request or not. But a problem shows it beside the row.
