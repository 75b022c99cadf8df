# What a saved edit keeps for a restore

## The problem

An edit is drafted on top of the tablet's earlier ones, from [a merge base](queue-redesign.md). The base holds others' values, so it goes when the edit settles.
After a restore an earlier edit can fail all the same, and the later ones had only their drafts to go by. A draft does not say what an overwriting put or a delete removed, nor what an add came to.

Of the 97 random stories in 60,800 that [failed](stories.md), about 40 had this cause. Most showed a needless conflict. In one a put kept a field that it had left out, with no problem listed.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Keep the bases for 14 days | Exact, and `frozen.go` would serve only converted stores. But a deleted record would stay on the tablet whole |
| Rebuild a base from the restored copy | A region's tables wait for its uploads, and in half of the stories the record has moved to another |
| Send the failed edits along, for the server to lay over the record before it compares | A failed append and a later one that applies do not commute. And every later edit would carry them |
| A record hash before and after each edit, for deletes | It costs a pass over the record for each edit, and says nothing once another edit applies in between |
| **An outline: each changed field's fingerprint before and after** | One rule for all operations: who expects the failed edit's "after" now expects its "before" |

A delete names its record by a hash that cannot be had from fingerprints, so the server also takes a sum over them. The library sends that only behind a failure. A node of 0.4.0 answers `changed`, as before.

## Fields that have grown since

If an append fails and the next one applies, a third edit must expect a list that the tablet never saw. The first version left that as a listed conflict, since it was 1 story in the 60,800.
That was a wrong guess: the model had been excusing most of them, and without its excuse it was 1 in 8,000.

| Option | Why not, or why |
|---|---|
| Keep the list as it was | Others' notes would outlive their delete by 14 days |
| Name the items and sums that the server is to take back before it compares | A new field, and each further failure would have to be taken out of it |
| **For a list, a CRC, which can be continued. A number of up to 12 characters as it is** | The server takes a third kind of fingerprint. Trying such numbers against a fingerprint would find them anyway |

A longer number, or one with an exponent, still ends in that conflict. So does an edit behind a parked one that the other copy never saved: it has then replaced a value that its author was not shown.

## What else had to change

- Removed edits are undone one at a time, the last first. The old code kept a list of them for each field, and a case for each kind of pair.
- The end of an epoch froze every edit on a base that had a saved one. Unsent edits now keep theirs, and with it their exact drafts.
- A put that repeats an earlier patch's field in one upload claimed what the patch had seen. If the put failed and the patch had not, the next edit went back too far. It now claims the patch's value.
- Parked edits were merged into the later bases, since freezing repaired a second failure badly. That code is gone.
