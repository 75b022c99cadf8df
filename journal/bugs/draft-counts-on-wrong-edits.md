# A draft counted on edits that it should not have

**Found by** [the stories](../stories.md). Each row has one in `internal/lab/stories/testdata`.

| How it showed | Cause | Fix | Story |
|---|---|---|---|
| A create removed fields of a record that its author never saw, with no conflict (426380). A put replaced an unseen value in silence (412519) | The app had edited one record under two names, and a sync brought both sets of edits together. A new base was worked out from the last edit's alone | An edit on top of edits that never saw each other is frozen. This replaced a special case for creates | `create-behind-blind-delete-merges`, `put-on-edits-made-apart` |
| That frozen put then lost a failed edit's field | Only an edit with a base kept the link between the two regions | Every edit does | The same |
| A delete of the tablet's own new record was `changed` (422884) | A create went along with an earlier delete to the old record's region, though reads had shown that delete only there | It goes along only if its base has the delete | `create-stays-when-its-author-saw-no-delete` |
| An overwrite made its record again at the place of a failed edit (182713) | It shared an upload with that edit, as if it were right either way. But the place that it saw is where it creates | It goes in the next upload, which depends on the first | `overwrite-behind-two-failed-places` |
| A failed move aborted an edit of the record that had taken the id in its target (404725) | Whatever was queued for the target counted as made on the arrival | Not what has followed its own record there, unless the move had once applied | `failed-move-spares-record-that-took-the-id` |
| An add met `removed` after a restore (411544) | A sealed put took over a failed edit's field, and then failed too. The add in its upload still claimed that the field existed | The upload's edits are fitted to each other again | `sealed-add-behind-put-that-takes-over` |
| After a restore, a put lacked the field of a failed edit, or conflicted with it (407045, 425603) | The office had moved the record between the two, when the first was saved already. No receipt tells of that | If the copy has lost the failed edit's record, its id's edits in every region inherit from it. Fingerprints keep most strangers out, and the worst for one is a listed conflict or a repeated field | `put-in-new-region-behind-edit-that-restore-fails`, `put-in-new-region-behind-append-that-restore-fails` |
| A frozen put conflicted with a list that it had seen (416617) | It expected what the failed append had found, without the items that others had added since | It expects its own value, less that append | `frozen-put-behind-list-that-a-rival-grew`, `frozen-put-behind-list-that-a-copy-grew` |
| A frozen put conflicted with the tablet's own adds (420837) | They were drafted again first, so the chain of fingerprints to the put was broken | They are drafted again last | `frozen-put-behind-add-that-is-drafted-again` |
| An append made a removed list again, with no conflict (601429) | It took the list for the work of a failed append, though its fingerprint showed more | It does so only if the fingerprints agree or are unknown | `frozen-append-saw-more-than-failed-one-made` |
| A put took the place of a failed overwrite (132252) | The record had left the needs beneath that overwrite, which counted as unseen only if it was the first edit | Any overwrite covers it | `put-behind-overwrite-outside-needs` |
| A frozen put conflicted with a failed add (139724) | A create between the two counted as replacing the record, though it merges | It covers only its own fields | `frozen-put-behind-namesakes-create` |
| A put that saw no record replaced a value with no conflict (521395) | The leader credited it with what a failed patch of its upload had seen | It goes in the next upload. Changing the leader was tried first, and the checker caught it: the protocol promises that credit | `blind-put-behind-failed-patch-conflicts` |
| A create was aborted with another record's condition (518360, 505193) | That condition had been sent back to its first region, and the later edits took this for a move | They are not told | `create-stays-when-failed-delete-was-sent-back` |
| A put met `kept_server` for a value that nobody had changed (522575) | Its base took a later edit, which was now shown in another region, for one that the copy had come to hold | Only earlier edits can be | `base-leaves-out-later-edit-in-another-region` |
| A create removed the fields of a record that its author never saw (5692) | After a restore, an earlier delete followed its record to the create's region and failed there. The create took it over | It inherits only from a delete that had been in its region before the restore | `create-merges-when-delete-comes-from-elsewhere` |
| An overwrite did not follow its record, and hid a later delete (723784) | It was taken for a create behind a namesake's failed delete | Not if its author saw a record | `overwrite-follows-behind-namesakes-failed-delete` |
| A clone showed a deleted record (704363) | A saved overwrite was laid again behind an edit without a receipt, though that one showed nothing | It is laid only if that one does | `saved-overwrite-stays-deleted-behind-lost-edit` |
