# A shared tablet's users read one copy

**Found by** a review of [the caveats](../caveats.md).

**How it showed.** Before his first sync, a second user read a table that his token does not cover. After it, he still read the last user's unsaved edits and problems there.

**Cause.** Reads took no token, and only the server knew what a role may read.

**Fix.** On a store that has had another user, reads go by the signed-in user's token. [The design](../who-reads.md) has the options.

**A wrong guess.** We first left it open, since the app holds the file and its key, and no check in the library is a boundary against it. But the leak needed only an honest app.

**Cost.** Each request has 3 to 7 more bytes, and a tablet is sent the provider's read roles once after each change. Each read calls `Config.Token`, unless the app has named the store's only user. On a shared store each row that a query visits is checked against the scopes.

**Test.** `TestReadsShowOnlyWhatTheSignedInUsersTokenCovers`, `TestAnotherUsersWorkOutsideTheScopesIsHiddenAndKept` and `TestAnEditHasNotSeenARecordOutsideItsAuthorsScopes`.

**Left.** [`user-without-token-reads-whole-copy`](user-without-token-reads-whole-copy.md).
