# Without a profile, `device` read as the last user and edited as the one before

**Found by** an independent tester (a model).

**How it showed.** Ana synced, and Ben ran `list --profile ben.json`. His next `patch`, without a profile, was hers.

**Cause.** The store kept who had read last apart from who had signed in last, and each kind of call went by its own.

**Fix.** An edit that has neither a name nor a token is the last reader's, and a sign-in sets that too.

**Cost.** None.

**Test.** `TestAnEditThatNamesNobodyIsThatOfWhoeverUsedTheStoreLast`.
