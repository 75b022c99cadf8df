# An edit goes out as the last user's after an error

**Found by** a model testing the tablet library.

**How it showed.** The token callback failed once, and Ben's edit was saved as Ana's.

**Cause.** An error stood for the user who was known last.

**Fix.** The edit has no author, and is [settled at the next sign-in](closed-edit-gets-next-user.md).

**Cost.** A shared tablet whose callback fails offline gets a problem for each edit. `SetUser` avoids that.

**Test.** `TestAnEditWhoseAuthorCannotBeKnownIsAProblem`. It fails without the fix.
