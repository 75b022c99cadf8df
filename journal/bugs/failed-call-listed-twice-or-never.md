# A failed call reached the office twice, or a restore took it away

**Found by** a model that paired the list of refused calls with erases, restores and upgrades.

| How it showed | Cause |
|---|---|
| A restore dropped the calls listed since the backup, and an erase then destroyed their last copy | The tablet took "listed" to hold for ever. It could not ask again, since that would have listed the call again |
| An erase listed again another user's call whose receipt was lost | A hand-in was recognised by its receipt, which is kept under the token's subject |
| An erase listed again a forbidden call whose reply was lost | That refusal has no receipt, and only an ordinary upload looked for its other trace |
| An erase listed again what a store of 0.4.0 had sent, or had begun to hand in | That store drops `Outcome.listed`, and a node of 0.4.0 never set it |
| A call that had failed as `moved` before its tablet's upgrade was never listed | Nothing looked at old problems |
| An erase after a restore listed a followed call twice, or listed one that the backup held | A surrendered upload left out the edits that mark a vacated call, so its receipt read as "applied here". And a surrender did not wait for that receipt |

**Fix.** [A call has one id](../call-ids.md), and a shard lists an id once, so a tablet hands in whenever it is in doubt. The last row was two exceptions for surrenders, and both are deleted.

**The fix then doubled a call on a cloned store.** The original handed it in again, and the copy took it out of its upload to send it later. Both put the same placeholder there, so neither saw the other.
A failed call's placeholder now gets a rejection of its own, and the copy that comes second parks the call.

**Tests.** `client/listedonce_test.go`, `TestCallsThatFailedBeforeTheUpgradeReachTheOfficeOnce` and the random stories.
