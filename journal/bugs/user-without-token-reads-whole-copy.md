# A user without a token read the whole copy

**Found by** the fix of [`shared-tablet-users-read-one-copy`](shared-tablet-users-read-one-copy.md), and a review of the design.

**How it showed.** An app named nobody, and gave no token in time, so the next user read as the last. On an upgraded store, a user whose scopes were unknown read what all known users may, which is everything if that is nobody.

**Cause.** Where nothing said who read, or what they may, the store guessed.

**Fix.** Once a store has had two users, a reader without a name or a token sees only work that has no author. A token no longer counts after a read has asked for it again and got none. A named user whose scopes are unknown reads only their own work, so `commonSight` is gone. An edit that names nobody is no longer given to the last reader.

**Wrong guesses.** We twice rejected a refusal, since the next shift should start without a link. It still does if the app names the user, and the tablet has once had their token.

**Cost.** On a shared tablet, an app that names nobody shows nothing while it has no token. A store of 0.5.0 or earlier cannot read a provider's token before its first sync, and shows the other users nothing until then.

**What cannot be fixed.** The first change of user, if the app announces it by neither a name nor a token. The store and the calls are then those of its only user working offline, and a refusal would hide her own records whenever she has no link.

**Tests.** `TestOnAStoreThatHasHadTwoUsersAnUnnamedReaderSeesNobodysTables`, `TestAUserWhoHasNeverHadATokenReadsOnlyHisOwnWork`, `TestAUserWhoseScopesAnUpgradeLeavesUnknownReadsNoTable` and `TestOnASharedStoreAnEditThatNamesNobodyIsParked`.

**That limit is confirmed by a second reader (a model).** Nothing that reaches the library differs between the two users.
