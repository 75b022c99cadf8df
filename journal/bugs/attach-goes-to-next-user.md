# An attach became the next user's edit if no user had been named

**Found by** a model testing this release's fixes.

**How it showed.** An app gave only a way to get a token. Ana began a slow attach, Ben signed in before it ended, and the patch was sent under his token.

**Cause.** `Attach` kept only a user whom the app had named. Otherwise it asked after the copy.
In the bindings, the answer to the first refresh also waited its turn behind the attach that had asked for it, so that the next sign-in came first.

**Fix.** The patch gets its author at the call, as any edit does, and so does a late answer of `Config.Token` reach it. See [the design](undone-delete-drops-attach.md).
The first token waits for no other call.

**Cost.** None of its own.

**Tests.** `TestASlowAttachKeepsTheUserWhomTheTokenNamed` and `TestTheFirstTokenReachesTheAttachThatWaitsForIt`.
