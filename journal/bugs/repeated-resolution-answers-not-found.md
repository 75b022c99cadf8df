# A resolution whose reply was lost was told that there is no such conflict

**Found by** a model that ran `TestDeletedDataLeavesEveryFile` on overloaded cores while it paused nodes, after that test had failed once under load.

**How it showed.** The test resolves a conflict with an idempotency key. A node stalled, the client sent the request again, and got `not_found`. `grouplog office resolve` would so exit 1 for a resolution that had applied, and its user could not tell that from a rival's.

**Cause.** Resolutions and reviews of refused calls ignored the key, and the command line sent none. Their edits are made from the conflict or call, which the first attempt had dropped.

**Fix.** The commit that carries one out notes its position under a hash of the subject, key, path and body. A keyed request that would get `not_found` first asks every shard for that note, since a resolution commits wherever its record has moved. Each new note clears away up to eight that are over 7 days old. The command line always sends a key.

**Cost.** Two small rows for each keyed resolution or review, and a read of each shard for a keyed `not_found`. It works once every node has been upgraded.

A refused call that is a move has [its own entry](repeated-review-of-move-not-found.md).

**Tests.** `TestARepeatedResolutionGetsItsFirstReceipt`, which fails without the fix, and the repeated dismissal in `refused_test.go`.

**That test's own fault.** Such runs showed one other failure. The test searches one node for its planted values before it deletes them, and that node could be behind when it was stopped. The test now reads through it first. What it asserts is unchanged.

The simulator's office met the same answer once, in `TestAgingPlaysHotWeeksAndLateTablets` at a load average of 300. It sent no key, and now does.

**What that left.** A key that was used again for another resolution, review or edit went unnoticed, and a repeated review had no outcomes, so its client never heard of the conflicts that it had made.
- An upload without edits now uses up the key first, with the request's hash as its content, and so shares the edits' own check. Checking in the verdict's commit would save a commit, but that may be in another shard than the key's region.
- The note keeps each conflict's id and code, and a repeat reads the values from the conflict while that is open. Storing them would keep deleted values.
- A call that is applied in several regions is noted with its last part only.

`TestAKeyServesOneRequestOfAnyKind` and `TestARepeatedReviewGetsItsFirstOutcomes` fail without this. The further commit was not timed.
