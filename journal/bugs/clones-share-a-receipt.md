# A cloned store sent a call that its original had saved

**Seen.** Seed 27083 of [the stories](../stories.md) looked harmless: a clone was not told of a conflict. With an add in that call, the server had it twice.

**Cause.** Two copies of a store get one receipt for an upload with the same number and content, and the second then goes on as if the chain were its own.
But calls overtake each other: a large one, or one that waits for another user. So one copy had sent X and then Y, and the other sent Y first, by chance under the same number. It got Y's receipt, and sent X as the next upload.
The server compares a retry's content, and not its predecessor, which a restore may change.

**Fix.** An upload's sum covers its predecessor's, so equal sums mean equal histories. The predecessor's sum goes into the nonce, at no cost in bytes.
A large upload's content travels before its predecessor is known, so it gives the combined sum as `original_sum`. The second copy now parks both calls.

**Rejected.** Having the server compare predecessors would store one for each receipt, and refuse true retries after a restore. Parking all after any shared receipt would park the whole queue of each restored tablet.

**A second way to take the other copy's upload for one's own** (seed 104375). A watermark notes where each epoch began, so that `below_mark` can say whose number was released.
A move's first step noted that and stored no watermark, and its last step stored one without the note. So a saved move that a restore had lost passed for held, and was neither made again nor listed. The last step now notes the epoch.

**Lesson.** Stories that only patch hide a double. Read a missing conflict as one until shown otherwise.

**Tests.** `clones-send-one-call-behind-different-ones.story`, `clones-send-large-call-behind-different-ones.story` and `clone-releases-number-of-lost-move.story`.

**A bug in the fix.** A large upload's two sums were first combined by exclusive or. A call that came back to its chain with the same content made that 0, which means no `original_sum`, and it was then not handed in after a restore. They are now hashed.
