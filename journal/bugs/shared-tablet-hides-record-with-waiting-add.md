# An add without a receipt hid its record, kept it stale, or showed twice

**Found by** models testing the tablet library. On a shared tablet a record was missing after every sync while another user's add waited. This entry has the design that also ends
`append-to-moved-record-hides-it`, `sync-leaves-added-record-stale`, `withdraw-shows-add-twice` and `clone-during-sync-shows-add-twice`.

**Cause.** A download may or may not include an add that has no receipt. The store dealt with that by not touching the record's shown row. That hid a record which had no such row,
and left nothing to work from when the row had to be made again.

**Fix.** Before a download changes a record with such an add, the store keeps the record as it was, in the table `bases` (`sqlstore/doubt.go`). All that is shown is worked out in one place,
over that base, until the receipt comes. A record that had no base is shown as the copy has it, without the adds that may be in it. A store of format 2 gets bases when it is migrated.

**Since replaced.** This kept another user's record at its old value until that user synced, which [broke Freshness](overlay-guessed-what-a-download-held.md).

**Failed attempt.** Leaving out those adds too. `TestModel` then saw a tablet's own count fall short.

**Cost.** One look-up for each record with edits in a group that commits, and one query for each request. Not timed.

**Test.** `TestAnotherUsersAddInDoubtHidesNoRecord`.
