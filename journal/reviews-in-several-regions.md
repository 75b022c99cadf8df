# Reviews in several regions

A listed call's records may have moved to different regions, and so to different shards. The call must still [apply whole or not at all](bugs/refused-apply-applies-half-a-call.md).

| Option | Outcome |
|---|---|
| Try every part, then commit one after another | Release 0.5.0. A write between the trial and the commit leaves half |
| Refuse such a call | Safe, but it is the very call that the list exists for, and the office would make its halves by hand |
| Undo the parts that have applied | Others may have seen them, or built on them |
| Move the records to one region and back | Crews would get records that are not theirs |
| A two-phase commit that the list's shard decides | One more commit, and locks depend on a shard that holds none of the records |
| **A two-phase commit that one part's own commit decides** | Chosen. An attempt already has an outcome that stays for good, and that anybody can force by closing it |

Only the first and the last were built. `internal/server/office/locks.go` has the steps.

A lock stores its edits, so neither the reviewer nor the list's shard is needed to finish. The trial comes after the lock, since a trial's entry is thrown away. It waits for a move that had begun before the lock.
A part that has passed its trial is not checked by the rules again, or a rule that was added in between would leave half.

Each step waits for a backup's cut, as a move's steps do, so a restored cluster finishes or undoes the review. `recover` mends each part as it mends a review in one region: a part that the survivors lack is listed again, and [the call is named](bugs/recover-halves-review-in-silence.md).

## Cost

- Each further region takes five commits in place of four.
- A write to a locked record waits for the review, and after 2.5 s gets `unavailable`. While the decisive part's shard has no quorum, the lock stays.
- Each upload looks at a flag under the shard's read lock. Each leader looks for claims once a second.
- Until an upgrade from 0.5.0 is complete, such a review gets `unavailable`.
