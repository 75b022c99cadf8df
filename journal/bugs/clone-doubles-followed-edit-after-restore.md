# After a restore, a cloned store doubled an edit that had followed its record

**Found by** a model that played random stories on real stores.

**How it showed.** Both copies of a store had an add queued. On one it followed a moved record, and was saved. After a restore the other sent it to the old region, and the first offered it again in the new one: 10 + 5 made 20.

**Cause.** Only a call that left an upload after a restore counted as having vacated it. For any other, the store sent a `SKIP` and ignored what the receipt said of it.

**Fix.** When an upload's first epoch ends, the calls that failed in it or followed their records from it are noted as vacated (`vacateFailed`). So they wait for its receipt, and are skipped, or their problems parked, if the other copy has saved them there.
If the other copy has taken the upload's number with other content, the calls that have vacated it are parked with it.
Noting them as they leave was the first idea. It would make every tablet with a followed call hold its receipts on the server for 14 days, restore or not.

**Cost.** After a restore, such a tablet's receipts stay until the upload expires, and a followed call takes one more round trip. A failed call whose problem was resolved before the restore is still sent as a `SKIP`.

**Test.** `TestCloneDoublesNoEditThatHadFollowedItsRecord`, `TestEditThatFailedOnOneCopyIsParkedOnceARestoreInvolvesTheOther`.
