# An add counted twice if it was retried after a put that had its sum

**Found by** the random stories, seed 9104982.

**How it showed.** A user adds 5 to a record and saves its form, while the office deletes it. Both edits fail. The add can only be made again once the put has brought the record back, with the sum in it. Then it counted again.
So it did after a retried create, or an overwriting put.

**Cause.** A put names the failed adds whose sums it sets. A retry that sets all of its fields kept those names only if it equalled the failed put, which one with a place to add does not.
And a put that failed together with the add had never been drafted without it, so it named none.

**Fix.** A failed put's problem names the adds beneath it that have failed, or may yet. Its retry keeps those of the fields that it sets to the same value.

One `ResolveAll` with the put and then the add is refused as `impossible`, since the leader looks only for the marks of earlier calls.

**Tried.** Naming only the adds that had failed missed a put that is aborted first. 3,200 stories of failures and retries in any order then found one more way, through a field that a put inherits once it has failed.

**Cost.** About 15 bytes in a problem for each such add, and one query for each edit that fails.

**Tests.** `TestOneResolveCannotRetryAnAddBehindAPutThatHasIt`, and the stories `retried-put-makes-record-again-with-its-sum`, `retried-add-behind-saved-put-that-made-record-again`, `retried-put-creates-with-sum-that-was-aborted-too`, `retried-put-of-deleted-record-has-aborted-sum`, `retried-put-has-sum-that-failed-after-it`, `retried-put-inherits-sum-from-later-failure` and `retried-overwrite-has-aborted-sum`.

## After a restore

Seed 9206395. An append was saved, and a put behind it failed. A restore then parked the append, and the two retries showed its item twice. The put had named only the adds that had no receipt.

It now names the saved ones that the store retains too, also those of its id in other regions. A namesake's do no harm, since a mark counts only against a retry on the put's own record.
That costs a read of the record's retained edits when one fails, and 15 bytes for each such add. Amending the put as the restore parks the add would cost nothing before, but by then nothing says which fields an overwriting put has kept.

**Tests.** The stories `failed-put-carries-append-that-restore-undoes`, `failed-overwrite-carries-append-that-restore-undoes`, `failed-put-carries-add-saved-before-move` and `failed-put-carries-no-replaced-add`.
