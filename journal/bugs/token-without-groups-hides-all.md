# A token that leaves its groups out hides everything

**Found by** an independent tester (a model).

**How it showed.** On a shared tablet, every read of an Entra ID user with many groups was empty, and her patches got `not found`.

**Cause.** [The tablet](shared-tablet-users-read-one-copy.md) took a token that servers refuse for one that reads nothing, and stored that as its user's scopes.

**Fix.** The user's last scopes stand. One who has had none on this tablet reads nothing.

**A first try** treated such a token as no token. A new user would then have read [what all the others may](user-without-token-reads-whole-copy.md).

**Cost.** None.

**Test.** `TestATokenThatLeavesItsGroupsOutKeepsItsUsersLastScopes`.
