# An absent user's add showed twice behind an upload that never arrived

**Found by** the model that fixed [restored-shared-tablet-shows-add-twice](restored-shared-tablet-shows-add-twice.md), as what that fix left.

**How it showed.** A copy of the store had sent Ana's add. This store had sealed another call under the same number, and that request was lost. Ben's sync showed the add twice.

**Cause.** The inquiry asked whether her writer had gone beyond the last number that this store had sealed, whether that had arrived or not.

**Fix.** Her uploads without a receipt are probed first, and the inquiry starts from the last that the cluster has (`device/absent.go`).

**Rejected.** Starting from the last receipt: every lost receipt would then hide others' changes until she returns.

**Cost.** One more request, if an absent user has both an unanswered upload and an unsent add to a record that has changed.

**Test.** `TestAbsentUsersAddShowsOnceBehindUploadsWithoutAnAnswer`, which also has a lost request and lost receipts without a copy.
