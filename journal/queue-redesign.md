# Redesigning the tablet's queue

## The problem

In 0.4.0 `sqlstore` grew by 69%, one special case at a time, and an hour of random stories then found eight more bugs in it. One needed no fault: a put of `power: on` was saved, and the server had `off`.
The eight had two causes.

- **The queue stored conclusions, and threw away their premises.** A put became a patch against edits that could still fail. When one did, `rework.go` replayed the record with and without it, from a copy that might have changed or gone, and guessed what the app had seen.
- **The overlay did not know what a download held.** An add without a receipt might be in it, so the record was frozen as it had been, in `bases`. That broke Freshness, and each way of ending the doubt (inquiries, pins, undoing an add) was a new source of wrong views.

[The design note](../internal/tablet/device/DESIGN.md) says how it works now. All options below were reasoned through on the existing tests' stories. Only the chosen ones were built.

## What an author saw

| Option | Why not, or why |
|---|---|
| The whole record as shown, with each edit | It has the earlier edits in it inseparably. And 200 patches of a 4 MB record would take 800 MB |
| For each edit, the old values of its own fields, spliced when one fails | That is `rework` again. It cannot give a delete's hash, nor the sum after a failed add |
| The first edit's record, and then only what each download made visible | It hides unseen values for free. But with 10 + 5 pending and 100 downloaded, the news is "115". If the add fails, a put of 115 changes nothing, and the server keeps 110 |
| The server defers a call whose predecessor in the upload has failed | Simple on the tablet. But calls that leave uploads are what makes restores hard, and a failing form would be sent once for each save |
| **A merge base, shared by the edits made on one copy, with the list of edits that lay on it** | Chosen. A failed edit is just missing from the replay. It costs one more copy of each record with unsaved edits, until they settle |

A first sketch took the copy itself for the base. That is wrong when a download lands beneath a pending edit: the app never sees the rival's value, and once the edit is withdrawn a later one would claim to have seen it, and overwrite it in silence. So a new base keeps the old base's values wherever a pending edit covers them.

A "thread" number for each record was meant to say which edits lay on a base. Two threads merge when edits were made on both rows of a moved record, and a stranger can take a thread's name. A plain list of numbers has neither problem.

Drafts were to be made only when an upload is sealed. They are stored instead, and made again whenever the record's queue changes. The overlay needs them anyway, and sealing then rewrites nothing, which matters on a full disk.

**Bases cannot be kept for restores.** They hold others' values, which must leave the tablet when they are deleted. So a settled edit keeps only its draft, and a put also the fields that the tablet's own earlier edits had set. `frozen.go` is what is left of the repair code, for edits that fail after a restore.

## What a download holds

| Option | Why not, or why |
|---|---|
| Mark each edit with the position of the first table whose watermark covers it | It says "decided", not "applied". A failed add would be neither shown nor listed until its author returned, and a call that met `moved` would vanish |
| Probe every absent user's upload in every sync | A request that was cut can still commit between the probe and the table |
| **The watermark only says that a receipt is missing. The request ends there, and a probe fetches it** | Chosen. The overlay keeps its one rule, by positions, and needs no new state. It costs two requests in the rare sync that needs it |

Across a restore, the old code pinned the record, and undid failed adds by adding their negation. Now each edit notes that the old epoch's copy holds it, and that copy simply stays in view.

**One guess is left.** If another copy of the store has gone on with an absent user's chain, the watermark says so, but not which calls it sent. Knowing would take a row on the server for each call. Freezing the record breaks Freshness, and parking the calls at once makes problems of edits that would have got the other copy's receipt.
So such an add is laid only over the value that its author saw, and an append only over a list that lacks its item. It never shows twice. It is missing, until its author syncs, only if the other copy has not sent it and someone has also changed that field. [The server now tells](waiting-edits.md).

## Records that others move

A waiting edit used to be laid only in the region that it was queued for. An earlier attempt queued it for the new region instead, and doubled adds on clones. With the overlay as one replay over all of an id's regions, it can stay queued where it is and be shown where the record is. Slow attaches use the same replay, and lost their own rules for what they had seen.

## Costs

- One run each, side by side on a busy machine, with the store in memory: 2,000 single edits take 0.5 s to apply in 0.4.0 and 0.6 to 0.7 s now. Syncing 2,000 appends to a record that the office has moved took 42 s and 2,227 requests, and takes 1.3 s and 8.
- Requests per reconnect, for each of the 45 pairs of offline edits to one record (patch, put, overwriting put, add to an old and to a new field, removal, delete): 15 pairs took two requests in 0.4.0, and 16 do now. The new one is an overwriting put behind a delete, which waits to learn whether it is a create.
  For a while edits that the simulator queues raw also waited behind its puts and deletes, which its audit of order caught.
- A restored cluster gets an upload only after the receipts of those that share a record with it: a round trip for each, where only creates, moves and conditions waited before.
- A request names writers when it has adds that it does not send, or has tables of their type in other regions. Such a table is not served from a node's cache of replies.
- A sync's first request asks after up to 64 records whose edits it leaves out, if their type is needed in several regions. A reconnect that sends all its edits asks nothing.

## What the model test found in the new code

An independent model played the new library within minutes of its landing. Three of its finds lost data, and two of those were in `frozen.go`, the one place that still repairs.

- It passed a failed edit's fields on to every later edit of the record, also to one whose author had never seen it, on the row in another region. A base now says which edits were seen. Where it could not, the new edit is frozen from the start.
- Freezing an edit took it out of its base, so that the later edits on that base were drafted as if it had never been made. They are now frozen with it.
- A put of a hidden record showed only its own fields, while the next edit's base had the merged ones. The overlay must be the same function on every path, the quick one in `Apply` included.
- A base may list edits of another region, which were found through the move or the redirect that linked the two. When that edit ended, they went missing. An edit that is made on a travelling record now keeps the link itself.
- Parking an edit froze all later ones, so that a second failure was repaired badly. A parked edit now becomes part of their bases.

## It did not end shorter

The aim was fewer lines than before. `device` and `sqlstore` had 11,601, with their SQL and without tests. The redesign's first commit took 156 off: it deleted the repair of differences, the frozen records and the inquiries, and added bases, drafts, watermarks and a migration.
They ended at about 11,700. The rest came from what the old design had left open: showing edits on records that others move, the retry that waited, guards for calls that follow, handing calls in to the office, renamed users, converting 0.4.0's stores, and the finds above.

What could go next:

- The inquiry after a fork (`forks.go`) asks what a watermark now says. About 25 lines.
- `frozen.go` exists because a settled edit may not keep others' values. It now works [from outlines](outlines.md).
- Restores and copies of a store are the largest part, and would shrink only if the server knew calls, not uploads. That costs it a row for each call.
