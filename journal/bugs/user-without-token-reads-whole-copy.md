# A user without a token reads the whole copy

**Found by** the fix of [`shared-tablet-users-read-one-copy`](shared-tablet-users-read-one-copy.md). It is open.

**How it shows.** The app names a new user while offline, and has no token for him. Until it gives one, he reads what all the users whom the store knows may read, which is everything if that is only one. An app that names nobody reads as its last user meanwhile. The same holds for a provider's token until the store has once synced with a node of 0.6.0.

**Cause.** Nothing on the tablet says what he may read.

**Narrowed.** He first read the whole copy in any case. A second model proposed the tables that all may read: `TestAUserWithoutATokenReadsOnlyWhatEveryKnownUserMay`.

**Why the rest stays.** The refusal that is left is to show him nothing, and edits of records that reads do not show are refused too. The manual promises that the next shift can start without a link, and `SetUser` is there for an app that has no token then. So that refusal would stop honest work for a whole shift. An app that wants it can have it, by signing nobody in without a token.
