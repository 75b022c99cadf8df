# An edit goes out as the next user's after a close

**Found by** a model testing the tablet library.

**How it showed.** The app closed before its slow token callback had answered. The feed named the next user as the edit's author.

**Cause.** Whoever signed in next got every edit that had no author.

**Fix.** Only the answer that was asked for an edit gives it an author for certain, and it is asked for again if other edits came meanwhile. Without it, the edit is the next user's only if the store has never had another. Otherwise it becomes the problem `author_unknown`.

**Cost.** On a shared store such an edit must be applied again. A sync that ends while an answer is still due there returns `ErrEditsWait`.

**Test.** `TestAnEditWhoseAuthorCannotBeKnownIsAProblem`. It fails without the fix.

**Left.** If a second user makes such an edit and never signs in properly, the store has seen only one user, who gets it.
