# On a busy device a sync fails for want of an author

**Found by** `TestPromisesHoldBehindLoadBalancers` on a loaded machine, in two of its four cases at once.

**How it showed.** `Sync` gave `ErrEditsWait`, "Config.Token has yet to say who made them", to an app with one user and a fixed token.

**A wrong guess.** We blamed [a change for the edits of 0.5.0](unseen-user-edits-as-only-user.md), which that test does not have.

**Cause.** By reading: the process stalled for over 250 ms, so even that callback counted as late. The next sync ended before its answer was stored. [The earlier fix](sync-ends-before-late-author.md) helped only if it was stored by then.

**Fix.** The end of a sync waits two seconds for such an answer, and then for as long as it takes to store one that has come.

**The same mistake elsewhere.** With two late answers due at once, an edit between them was awaited by neither, and became `author_unknown`. Each such edit now sees to that itself. An independent tester (a model) found that too, as `overlapping-edits-park-the-next`.

**Cost.** A sync that ends with `ErrEditsWait` for this reason takes two seconds longer.

**Test.** `TestSyncWaitsForAnAuthorWhoIsNamedJustAfterItsRun` and `TestAnEditBetweenTwoLateAnswersGetsItsAuthor`.
