# One copy of a store saved a call that the other had aborted

**Found by** [the stories](../stories.md): seeds 132238, 150168, 312904, 401989, 402207, 416276 and 419044, and a second reading of the model.

**How it showed.** One copy saved an add. The other aborted it, its app made it again, and 10 + 5 made 20. Or the office was given a call as aborted that had applied, and could apply it again.

**Cause.** Copies find each other out only by wanting one number of a chain for different uploads. A store aborts the dependents of a failed or withdrawn call by itself, and those took no number.
Copies need not agree on what depends on what: one may have withdrawn a call, seen a move or met a restore that the other has not.

**Fix.** Such calls leave a *stand-in*, an upload with an invalid edit for each, in the chain that they would have gone to next. To the rest of the library it is an upload that they have vacated.
So the code for restores already made hand-ins and retries wait for it, offered it again, and parked them all on a refusal. The queue has no new state, and the server is unchanged.

| Rejected | Why |
|---|---|
| A row on the server for each call | Exact, and the retry could be skipped where it is now parked. But every call would pay, for good |
| A row only for each aborted call | It stops the copy that sends later, and not the one that has sent |
| Send the dependents whole, marked as handed in | They would be problems and queued at once, which is a new state |
| Park the retry of any call from before the opening | It parks on every tablet that has been restarted, and does nothing for hand-ins |
| Change the chain's next upload instead | There may be none, or the retry may go to another chain |

**Three more ways to the same double** turned up in reading the code.

- An upload that is refused whole takes no number either, and the other copy may have a token that can write. Its calls get their stand-in when they are retried, since until then it would be refused too. So does a request to PostgreSQL.
- A retry was known as one only if it had nothing new. The natural one has: it mends the edit that failed, and repeats the add. It cannot be skipped without losing the new edit, nor in part, since a call's edits change state together. So it is parked.
- A problem can turn `parked` between the app's reading and its `Resolve`. So its first retry is parked too, and only that one's retry goes unchecked.

**A call's id.** An aborted call used to be handed in under its nonce, in case the other copy had not sealed it. That listed it twice if the other had, and had seen it fail there (seed 520457). The stand-in now settles the first case, so a sealed call always has its upload's id.

**Wrong guess.** That a stand-in could wait for its author, like a hand-in. That put the hand-in a request behind, and a retry by the next user a shift behind. It has no content, so anyone sends it.

**Cost.** One small upload for each chain with aborted calls, and a round trip before their hand-ins. The tablet's packages grew by about 250 lines, and only one line could go.
Another user's retry still waits for the author if the stand-in is behind an unanswered upload or a guard, which only the author can send, or if that user may not write there.

**Not covered.** Two copies whose apps both retry one failed call have made two calls.

**Tests.** `client/standins_test.go`, `clone-retries-add-that-it-aborted.story`, `clones-judge-create-in-target.story`, `clone-saves-aborted-call-after-restore.story` and `clone-aborts-call-that-original-saved.story`.
