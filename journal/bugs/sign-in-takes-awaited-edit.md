# A sign-in took an edit whose author was still awaited

**Found by** a model testing the tablet library.

**How it showed.** Ben saved an edit while the token callback was slow. Ana signed in and synced before it answered, and the edit went out as hers.

**Cause.** On a store that had had one user or none, a sign-in took all edits without an author. Only the branch for shared stores left out those whose answer was still to come.

**Fix.** All three cases leave them to the answer. If none comes, the next sign-in settles them as before.

**Cost.** A sync that overtakes the slow answer does not send those edits, and returns `ErrEditsWait`.

**Test.** `TestASignInDoesNotTakeAnEditWhoseAuthorIsAwaited`.
