# One outcome for each request

[Requests](postgres-requests.md) had one memory of what had applied: the table `grouplog.request`. Five bugs came of losing it, or of ending the verdicts too soon.
The cluster has a second memory, the verdicts, and the connector now consults it before it decides anything that the database may have forgotten.

## The order of a replay

| Option | |
|---|---|
| The feed's commit times | A request may have waited for a lock, and a listing has no times |
| The tablets' clocks | They differ, and an offline edit is decided long after it is made |
| The turn inside the sealed verdict | Tablets of 0.5.0 tell a refusal by its length |
| **A plain field beside it** | Chosen. Refusals get none, since a tablet lists a problem again when its verdict's record changes |

A turn is the time in microseconds, kept from going back by a sequence. So the verdicts of format 1 get theirs from `decided`, and no table is rewritten. A replay keeps the first turn, for the next restore.
A request whose verdict was never published has its turn from [a note](bugs/replay-passes-unpublished-verdicts.md). Without that too, it runs before its sender's next one that has a turn, or else after all of those, by its time of arrival.

## Do the rows have it?

| The database | The connector |
|---|---|
| Has its table of requests, and the cluster's rule names its writer | Replays what it lacks: rows and table were restored together |
| Has no such table, or the rule is missing or another's | Cannot tell a backup from before `init` from a dropped schema. If any request is unknown, it asks |

The answer is stored before the rule changes, and cleared when the replay ends, so that an interrupted command changes nothing.
A tablet sends a request again after 30 days without a verdict. So a database that began without the earlier verdicts refuses those that were made over 30 days before it began.

## Ending

The guide's SQL for removal could not answer the requests that the cluster had acknowledged. `postgres remove` closes the rule, waits until that is in force, refuses what is undecided and publishes the verdicts, before it drops the slot.

## A request that is made again

A failed request can come back under other ids: from its user, from each copy of the store, and from the office. A user may retry some of its edits, change them, or add others.
So the unit is a *part*: one field of an add or an append, or a whole edit of any other kind. A new request gives each repeated part its *origin*, the request and the index that first had it.

| Parts that have applied under any id | The request |
|---|---|
| None | Goes to the function |
| All | Counts as applied, and gets its marks |
| Some | Is refused as `repeated`, since the function takes a request whole |

A user who retries only puts, patches and deletes wants those values now, so that request always goes to the function. It still keeps the office from applying the original.
