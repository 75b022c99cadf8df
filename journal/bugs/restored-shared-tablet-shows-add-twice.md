# A restored shared tablet showed an absent user's add twice

**Found by** a model that recorded requests and answers under faults.

**How it showed.** A store was backed up with Ana's add queued, and she synced. The backup was put back, and Ben's syncs showed 10 + 5 as 20.

**Cause.** Another user's unsent add was never in doubt, though a copy of the store may have sent it.

**Fix.** Every unanswered add is in doubt once a download changes its record. By itself that would hide others' changes on all shared tablets, so the same sync then sends an inquiry (`device/absent.go`): an empty upload under the author's writer, which is always refused, with a code that tells whether the writer has gone beyond this store. If it has not, the doubt ends. The inquiry follows the download, so a clone that sends during a live sync is caught too. A record that arrives only after the add is shown without it until then.

**Cost.** Every request's plan reads the table `bases`, which is nearly always empty. A download that changes such a record costs one more request. If a copy has used the writer, the record stays as it was until the author syncs on this tablet, as with a lost receipt.

**Later.** The inquiry [missed some copies](absent-users-add-shows-twice.md).

**Test.** `TestAbsentUsersAddThatACopyHasSentShowsOnce` fails without the fix. `TestAbsentUsersUnsentAddsHideNoChange` guards the ordinary shared tablet, with two absent users, a reader who may write nothing, and `Live`.
