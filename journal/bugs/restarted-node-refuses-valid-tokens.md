# A restarted node refused valid tokens, and issued ones that outlived their lifetime

**Found by** a model testing the core.

**How it showed.** One clock of three was a day fast, a node was down, and the third restarted. It answered tokens of 8 hours with 401 `token_expired`, and a token of 2 s that it issued lasted a day. With no node down, the fast one gave a 401 now and then just after its own start.

**Cause.** Tokens were judged and dated by the later bound on the time. That is the fast clock if two are known, and the node's own until it has read another.

**Fix.** A token is judged only if both bounds agree, and gets `unavailable` otherwise. A node that knows too few clocks waits up to a second for them first. Tokens and backups are dated by the earlier bound, and no token is issued that would lose over a tenth of its lifetime by that. The time in `Hello`, by which tablets let go of retained edits, is the cluster's too.

**Cost.** While its clocks are in dispute, a node sends the tokens that expire between them to other nodes.

**Tests.** `TestClocksInDisputeExpireNoTokenAndMisdateNothing`, `TestATokenIsJudgedOnlyIfBothBoundsAgree`. Twelve restarts of a fast node under four readers gave one 401 before the fix, and none after.
The tester's script takes the word "expired" in a sync's output for a refusal, and so failed on the first wording of the new `unavailable`. A user could have misread that too.
