# What the server tells a queue: watermarks, order, and calls that are not sent on

**Problem.** In 0.4.0 the tablet guessed three things that only a leader knows: whether a download holds an upload without a receipt, whether two names are one record, and whether anybody else has a call that failed.
Each guess had its family of bugs. Nothing here was timed; the counts are from the tests named.

## What a download holds

| Option | Verdict |
|---|---|
| Probe each unanswered upload after the download | 0.4.0's way. The answer is of a later moment than the table, so records were held back until it came |
| Return each upload's position, from its receipt | Exact for any group. But a copy of the store may have released the receipts, and the reply grows with the queue |
| **Return the writer's watermark at the table's position** | Two lookups for each writer, whatever its queue |

The worry with a watermark was the groups that stay at an earlier position: settled ones, and resumed goals. But each such position is that of an earlier `TableStart`, which had its own answer.

Rows and resident tables change under one lock, so a snapshot of the database taken under it is at the table's position. An upload to another table leaves the ETag as it is, so a cached reply would be stale: a request that names writers passes the cache by.
The reply has only half of the last upload's sum, since the whole and the writer's number are all that it takes to continue a history.

## Order

A tablet with an unanswered call to `north/17` must not let a later one to `south/17` apply first, if those are one record.

| Option | Verdict |
|---|---|
| Always wait | Complete. But a user waits for an absent one's edit of an unrelated record, and for any region that is down |
| Ask where the record is, and then send | 0.4.0's way, and [a race](bugs/call-overtakes-as-record-moves-back.md) |
| Name the earlier call's region, and have the leader follow the trail from there | Exact. But it needs that region to be up, and an id that is in a thousand regions makes a million names |
| Compare the arrival's position with the one at which the tablet saw the record | Unsound while the record is leaving, and a busy shard's positions are above everyone's |
| **Say only "behind", and wait if the record has ever arrived here by a move** | One or two lookups in the leader's own shard. It waits needlessly only if ids repeat between regions and such a record has also moved |

`behind` is outside the upload's content, so copies of a store still seal alike, and a retry drops it once the earlier call is answered.
The answer is an outcome of the call and not a refusal of the upload, which would have stalled the user's whole chain behind an absent user. The call then waits as one that has followed a record does, so the queue has no new state.

A call behind one that has *followed* its record always waits. A restore can undo that move and leave no arrival anywhere.

Releases before 0.4.0 noted no arrivals, and their verdicts are hashed by source, so the target cannot find them. Each shard therefore walks its redirects once after such an upgrade and tells their targets. Until all have, every call that is behind waits.

## Calls that are not sent on

| Option | Verdict |
|---|---|
| Store a conflict for every `moved`, and drop it when the call arrives | A second commit for each follower, and the office could apply it in between |
| The tablet hands in what it does not send on | Does nothing for 0.4.0 tablets |
| Split the call among its records' regions | Gives up that a call is whole, without anybody having decided to |
| **The leader works out whether the call can follow, and lists it if not** | It has the redirects and the token's scopes. 0.4.0 already follows no conflict that has an id |

Such calls have no cap. They come from a token that may write the region, which could as well store records, and a filling disk refuses both. A cap that delays would have stalled a chain until the office had cleared its list.
The capped kinds are now counted when they are left out, and the list no longer drops its oldest items, so that `listed` in a receipt stays true. A crew whose access has ended is told from a stranger by the scopes that attachments already record.

Only the tablet knows of a dependent that it never sent. A flag on the queued call would have been a state. Instead the store keeps a copy when the call becomes a problem, and sends it as an upload of its own.
An erase hands in failed calls the same way, straight from the problems. It used to queue them again, which took a table to undo that and a wait in every ordinary sync. [A call's id](call-ids.md) keeps any of these from listing it twice.

**Applying one** uses the claims of conflicts' resolutions, for each region in turn, and each edit says which redirect it has followed, as a tablet's does.
Handing the item over to the record's region was simpler, but a failed review would have left it elsewhere under another id. A commit across regions would need locks on any number of records.
So the later parts are tried first in an entry that is never proposed, and what has applied leaves the item.

**Left with the tablet alone** are calls that fail by their own conditions or values: `precondition_failed`, `wrong_kind`, `invalid_edit`, `too_large` and `id_taken`.

## Checking

The checker's probes ask for their watermarks, which are compared with the receipts. Its fitters share a tablet whose records the office keeps moving, and two reviewers race to apply what is listed.
Three planted bugs are caught: a wrong watermark, a call let past an earlier one, and a part of a call that stays listed after it has applied.
