# Beside a tab without a token, a live tab's photo is not sent

**Found by** an independent tester (a model). It is open, and 0.5.0 does not have it.

**How it shows.** An app has only `refreshToken`. The second tab's fails, and it reads after each change. The first tab's records go up under `live`, but its photo waits until a `sync`. A read during that `sync` can fail it too (`reading-tab-stops-first-tabs-sync`). Nothing is lost, and naming the user avoids it.

**Cause.** By reading, [each call of such a tab](second-tab-offline-parks-first-tabs-edits.md) takes the token from the library, so that it is asked before it reads. Only another tab's new call gives that back, and a running upload makes none.

**Rejected.** Not asking for its reads. A new user who has since got a token would go on reading as the last.

**Not tried,** for lack of time: giving the token back as soon as that tab has failed to give one.
