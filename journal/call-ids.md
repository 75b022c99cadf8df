# One id for a failed call

**Problem.** A call reaches the office in its upload, as a hand-in, or before an erase. Each way recognised only its own repeats, so the tablet had to know exactly what the office had.
[It could not](bugs/failed-call-listed-twice-or-never.md): replies are lost, users change, and a restore takes the list back. Nothing here was timed.

| The id is | Verdict |
|---|---|
| A random number, sent with every call | The simplest, and the same on every route. But it adds 9 bytes that no codec shrinks to every call, for the few that fail, and tablets of 0.4.0 send none |
| A hash of its content and time | Two equal adds in one millisecond would be one, and copies of a store draft a put differently |
| Its upload's nonce, plus its index | The nonce is the first edit's, so a call that is sent again gives it to a second upload, with other calls behind it |
| None: after a restore, read the receipt of the upload that is offered again | Exact, also with old nodes. But an upload that was refused whole is not kept, nor is a hand-in |
| **A hash of its upload's writer, number and sum, and its index** | Costs no bytes, and works for old tablets. A call is listed from one upload at most, since it then leaves the queue |

A call that the tablet gives up by itself goes by its own nonce. At first it went by its upload if it was in one. One of 3,000 random stories then listed it twice: a clone had given it up before sealing it.

A shard keeps a small row for each id, for good, since the call may come again after its review. A call whose only edit is a conflict gets a row too. Ids are known only within a shard, so a hand-in goes to the region that listed it.
The tablet retains a listed call like a saved one, apart from its problem: a user who is told that the office has a call will dismiss it.

**Authors.** Only an erase sends another user's calls, and the list then shows the author as a claim. Letting any user hand in would reach the office sooner, but under the wrong scopes and with no verified author for the feed. So such calls wait, and `Status.Waiting` counts them.

## What 0.4.0 has left

- Its store keeps an `Error` whole, unknown fields included, so `listed` is repeated there. The conversion works out ids from the uploads that are still retained.
- Its nodes listed calls without ids, told no tablet, and dropped some. Taking them all for listed would lose work. So a hand-in is compared with those items by content, and each item stands for one call.

| Not mended | Why |
|---|---|
| An erase lists again a call that a node of 0.4.0 had listed, if the office has reviewed it and its problem is still open. So it does a conflict of such a node, after a restore | That node noted no id, and a review leaves no content to compare |
| A failed put that 0.4.0 kept is handed in whole, unless it met a conflict. What it replaces is kept as a conflict | Its patch was not stored |
| A tablet that is still on 0.4.0 hands in listed calls as it erases itself | They look like new calls, and dropping an equal one could lose work |

Someone who wrote none of it read these three reasons, and agrees: what would tell the cases apart was never stored, and listing is the side that loses nothing. No test was run for that reading.
