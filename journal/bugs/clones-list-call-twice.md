# Two copies of a store list one call twice

**Found by** the random stories, seed 1305297.

**How it showed.** After a restore, one copy handed in a refused call, and the other sent it in a new upload. The office listed both.

**Cause.** The new upload gave the call a new id.

**Fix.** A call has [one id for life](../call-ids-for-life.md), which the copies share.

**Test.** The seed passes now. It is not among those that CI plays.

**Calls that 0.5.0 had queued** still go by their uploads, or a converted copy would not get its twin's receipts. So a shard also notes the marks of their adds and appends, and a second item with the same is `may_have_applied`: its review needs `--force`.
Leaving it out was rejected, since two equal calls in one millisecond have the same marks. That costs a row for each such listed call, and a lookup for each listed add. `TestAnAddThatTwoCopiesOfAnOldStoreListIsInDoubtTheSecondTime` shows it.

**Left.** Such a call is still listed twice, against the manual, so its script stays among the open bugs. It no longer counts twice unless forced.

**Again in 0.7.0, after a restore.** [A copy now hands in a call whose number the other has taken](clone-loses-listed-call-in-restore.md). If the call had followed its record in the lost history, the office can get it twice, once as `may_have_applied`.
A second reader (a model) found that in two kept stories and in seed 550, which passed through an allowance of the model.
The office lists a call once in each region, and that copy handed it in where it had followed its record to. It now goes back to the region that it was made for (`unfollow`). Doing so only for a stored hand-in mended the two stories and not seed 550, whose saved call is handed in afresh. The allowance is gone.
