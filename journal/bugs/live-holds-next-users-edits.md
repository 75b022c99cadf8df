# While its needs were down, `Live` did not send the next user's edits

**Found by** an independent tester (a model).

**How it showed.** The only region that a shared tablet needed had no quorum. A user signed in whose edit to a healthy region was waiting, and it stayed unsent throughout the outage.

**Cause.** `Live` asks for the token again only when a round begins, and a round that has learned a table's position does not end while that table is unavailable. [The last fix](live-holds-edits-while-all-needs-are-down.md) noticed the other token between retries, and only stopped taking up edits.

**Fix.** After any failure, another user's token, or other scopes, begin a new round.

**Test.** `TestLiveSendsTheNextUsersEditsWhileItsOnlyNeedIsUnavailable`.
