# A user without a token reads the whole copy

**Found by** the fix of [`shared-tablet-users-read-one-copy`](shared-tablet-users-read-one-copy.md). It is open.

**How it shows.** The app names a new user while offline, and has no token for him. He reads every table until it gives one. The same holds for a provider's token until the store has once synced with a node of 0.6.0.

**Cause.** Nothing on the tablet says what he may read.

**Why it stays.** The only refusal is to show him nothing, and edits of records that reads do not show are refused too. The manual promises that the next shift can start without a link, and `SetUser` is there for an app that has no token then. So that refusal would stop honest work for a whole shift. An app that wants it can have it, by signing nobody in without a token.
