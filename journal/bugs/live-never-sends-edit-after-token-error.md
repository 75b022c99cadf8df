# Live never sends an edit after one error of the token callback

**Found by** a model testing the fix of edits' authors.

**How it showed.** The edit stayed unsent, with no problem, until another edit or sync.

**Cause.** [That fix](failed-token-gives-edit-to-last-user.md) left the edit to the next sign-in, and `Live` signs in only when the token changes.

**Fix.** After an edit has gone without an author, the library asks the callback again until it answers, and signs that user in.

**Cost.** A call of the callback after a second, and then at least every 30 s, while it fails.

**Test.** `TestLiveSendsAnEditOnceTheTokenCallbackWorksAgain`. It fails without the fix.
