# The conversion misread what 0.4.0 had left in a tablet's queue

**Found by** someone who had not written it, before release: by reading it beside 0.4.0, and with random stories whose first half the old library played.

| How it showed | Cause | Fix |
|---|---|---|
| Of two photos for one field, the later was dropped in silence, if an edit that had replaced both was withdrawn | The earlier photo joined the queue after the later one's call, and so was taken for an edit that replaces it | The old table still says whose edit that is |
| A record that the tablet had moved back showed in the region that it had left, or nowhere | 0.4.0 marked an arrival as following its record, and never read the mark. The new overlay does | Clear it |
| In the middle of a restore an add showed twice, or a saved add not at all | A pinned record was taken to say which edits the old copy holds. It only said which it might | Find the edits that, laid over the copy, show what the app saw |
| An absent user's add that a clone had sent showed twice | Only adds that this store had sent stayed in doubt | Other users' do too |
| A patch met `overwrote` against its own tablet's failed add | No edit got a merge base if its record had a queued move, an add in doubt, or one edit that failed the check | The edits after the last that fails the check get one |
| A put made after the upgrade lost a field | Not the conversion: an edit that froze left the base that later edits shared, and they were drafted without it | They freeze with it |

**A wrong fix.** At first every edit that passed the check got a base. But an edit with a base counts as unseen by a later one whose base does not list it, so a put behind a frozen edit lost the fields that it shared with a failed call before that.

The earlier tests had made their old stores by taking columns out of new ones, so these rows were never in them.

**Test.** `TestQueueOf040GoesOnFromEveryState`, in which the released library writes the stores.
