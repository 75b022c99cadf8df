# Which record an edit is for

**Problem.** An edit names a region, a type and an id. While a tablet is away, its record may be deleted, and another region's record with that id may move in, or in and on. The edit then changes a record that its author never saw, and nobody has a conflict.
Reviews and resolutions guard against that by positions, but only from the moment at which the item was listed.

| Option | Why not, or why |
|---|---|
| A random token from a record's creation, kept through moves | The plainest. But it is 8 bytes that no codec shrinks in every record of every download, and a new format of logs, snapshots and digests. No stored record has one, so every old record would need the present guesses as well. And the office brings a deleted record back by putting it again, which must go on taking its edits |
| The same, only for records that have moved | Small, but the same change of every format. An edit of a record that has never moved has no token to compare |
| Compare the edit's fingerprints with the record | A guess: an add has none, and two orders may well both be `open` |
| Refuse a move into a region that has ever had the id | Exact, and needs no field. But the manual says that an id is free again once its record is deleted |
| **The edit names a position at which its record had the id** | Chosen. At one position an id has one record, so region, id and position are an identity. Each shard already notes, for good, when an id last became free and when a move last brought it. So it holds for all stored records, and downloads do not change |

## The rule

`Edit.seen_at` is the position of the group whose row the author saw. One rule decides for uploads, reviews and resolutions:

> The id has passed to a stranger if it has become free since that position, and its present holder has come by a move, or has left by one.

The edit then meets `deleted`, in the region that it was made for. A record that has been put there since stands in for the deleted one, as the manual says of conflicts.
Once an edit has followed a redirect, `Followed` vouches for each further step, as before.

- A listed edit keeps its position, so a review is judged from what the author saw, and not from the listing. An edit without one is given one if its record was absent when it was listed.
- An edit that lies on the tablet's own unanswered create, delete or move has no position until that call's receipt gives it one.
- After a restore an edit [names its epoch too](bugs/restore-lets-edit-follow-stranger.md).
- An edit without a position is [judged by its time](bugs/edit-without-position-reaches-stranger.md). That covers 0.5.0's tablets and converted queues. A leader of 0.5.0 ignores the field.

## What it does not give

The tablet still cannot tell, by looking, whether two rows in different regions are one record. It has to ask, and between the answer and the tables it guesses: the flags of `dependents.go` stay.
A wrong guess there shows the wrong row until the next sync, or makes a needless problem. It no longer changes a stranger on the server, but for the edits without a position. Only a token in each download would end those guesses.

`Whereabouts` takes no position, so a waiting edit can show on a stranger until it is sent.

## What a second reader found

| Objection | Answer |
|---|---|
| A record that is deleted, put again and then moved loses its predecessor's edits | Kept. The manual says that a call never follows another record, and the edit is a conflict |
| The group's position is too early behind the tablet's own saved delete or move | Mended: the receipt's counts |
| An edit behind a create whose reply was lost has no position for days | Mended: it is given the receipt's |
| A restore clears positions just when many edits are offered again | [Mended](bugs/restore-brings-back-stranger.md), but for [a stranger that moves afterwards](bugs/restore-lets-stranger-move-in.md) |

**Cost.** 2 to 6 bytes for each edit of an existing record, before compression, and one lookup for each on the leader.
