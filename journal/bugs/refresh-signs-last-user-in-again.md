# A refreshed token undid `setUser`

**Found by** a model testing attachments and the bindings.

**How it showed.** Ben signed in. `refreshToken` still answered from Ana's session, and Ben's next edit was saved as hers.

**Cause.** A refresh was treated as `setToken`, which names the token's user.

**Fix.** Once the app has named a user, with `user`, `setUser` or `setToken`, a refresh for another fails with `no_token`. The token given to `open` names nobody, so an app that leaves it all to `refreshToken` works as before.

**Cost.** An app that has named a user must also name the next.

**Tests.** The conformance case `stale-refresh`.
