# A listed call was listed again ahead of the saved one before it

**Found by** an independent tester (a model).

**How it showed.** Ana's `onsite` was saved and went into escrow, and her later `done` was listed as `forbidden`. After a restore the list had `done` first, and its review ended on `onsite`.

**Cause.** A listed call is handed in again at once. One in escrow is only when its upload has been answered.

**Fix.** A hand-in waits while an earlier call in escrow to one of its ids has no answer. If that one is lost and its author is absent, it goes, and its review waits. That costs a query, and a round trip.

**Rejected.** Always naming that call in `review_after`: if the backup holds it, it is never listed, and the review would need `--force`.

**Tests.** `TestAListedCallIsListedAgainBehindTheSavedOneBeforeIt`, `TestAListedCallWaitsForAnAbsentUsersCallInEscrowOnlyIfThatIsLost`.
