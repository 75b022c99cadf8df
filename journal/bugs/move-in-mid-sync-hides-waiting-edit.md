# An order with a waiting edit showed nowhere after a whole sync

**Found by** an independent tester (a model), as `move-in-mid-sync-hides-waiting-edit`. It is probably also the hidden records of *untraced-last-record*, which left too little to tell.

**How it showed.** Ana's add waited on a shared tablet that needs only the north. During Ben's sync the office moved the order a second time. The sync ended, and no read had the order.

**Cause.** A sync asked again where such a record is only if its rows had changed. One that had left before it was fetched changed none.

**Fix.** A sync also asks again if it has fetched the place where the record was found, and still has no row. If the answer is the same, the record has come back, and it fetches again.

**Cost.** One lookup for each record that is asked after, and requests only when a fetch has missed.

**Test.** The story `waiting-edit-follows-move-in-mid-sync`. The random stories now demand every waiting append on some row after a whole sync, on shared tablets and with narrow needs too.

**Two leads that are no bugs.**

- *A record that had moved twice showed as `synced` without its waiting edit, after a cut sync.* The stories reproduce that only while the record's old row shows too, with the edit (or is hidden by a waiting delete: `delete-lies-on-one-of-two-rows`). [The promises](../../docs/promises.md) allow a record in both regions meanwhile. The model fails any reading in which the record shows and no row has the append.
- *An order that is reassigned beyond the token vanishes with its unsaved edit.* A user may read only what the token covers, and the old row would show an order in a region that no longer has it. The edit stays in `Unsaved`, and reaches the office. The manual now says so.
