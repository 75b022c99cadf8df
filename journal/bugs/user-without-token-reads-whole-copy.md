# A user without a token reads the whole copy

**Found by** the fix of [`shared-tablet-users-read-one-copy`](shared-tablet-users-read-one-copy.md). It is narrowed, and still open.

**How it showed.** The app names a new user while offline, and has no token for him. He read the whole copy, and after a first fix what all known users may read, which is everything if that is only one.

**Cause.** Nothing on the tablet says what he may read.

**Fix.** A named user who has never had a token on the tablet reads only his own work: `commonSight` in `sqlstore/sight.go`. A user whose token the store has once seen keeps its scopes offline, so a sole user loses nothing.
We had first rejected this refusal, since the next shift should start without a link. But it stops only a person's first shift on a tablet, and `Ready` tells the app.

**Cost.** An app that signs new users in offline with no token at all shows them no records until it has one.

**What is left.**

- An app that names nobody, and gives no token in time, reads as its last user. That is just what a sole user's app looks like when it is offline, so a refusal would hide her own records.
- An upgraded store has not kept its users' scopes, and cannot read a provider's token before a sync with a node of 0.6.0. Those who have sent edits from it, or have such a token, read what all known users may. While it knows nobody's scopes, so does anyone. A refusal would blank shared tablets in the field, for as long as the nodes run 0.5.0.

**Tests.** `TestAUserWhoHasNeverHadATokenReadsOnlyHisOwnWork`, `TestAUserWhoseScopesAnUpgradeLeavesUnknownReadsWhatEveryKnownUserMay`.
