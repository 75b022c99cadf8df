# An edit goes out as the next user's after a close

**Found by** a model testing the tablet library.

**How it showed.** The app closed before its slow token callback had answered. The feed named the next user as the edit's author.

**Cause.** Whoever signed in next got every edit that had no author.

**Fix.** Only the answer that was asked for an edit gives it an author for certain, and it is asked for again if other edits came meanwhile. `Close` and `Suspend` wait two seconds for it. Without it, the edit is the next user's only if the store has never had another. Otherwise it becomes the problem `author_unknown`.

**Cost.** On a shared store such an edit must be applied again. A sync that ends while an answer is still due there returns `ErrEditsWait`.

**Test.** `TestAnEditWhoseAuthorCannotBeKnownIsAProblem` and `TestClosingWaitsForTheAuthorOfAnEdit`. Each fails without its part of the fix.

## A second user whom the store never saw

**How it showed.** The app named no user, and its callback never answered for Ben. The store had seen only Ana, who got his edit.

**A wrong guess.** We and a second model took this for a limit. To the library, the history is the same as that of an only user who works offline while the callback cannot renew her token. But it can park both.

**Fix.** If the app has closed since such an edit, the edits without an author become `author_unknown`. `ResolveAll` sends them. Those that 0.5.0 or earlier queued still go to the only user, as they were promised.

**Cost.** It is a real one. An app with one user that names nobody, and has no token while offline, finds that work as problems if it restarts before it gets one. In a binding, that is an app with only `refreshToken`. The guides now pass `user` too.

**Test.** `TestEditsWithoutAnAuthorAreNotTheOnlyUsers`, and `sdk/conformance/cases/no-author.jsonl`.

[A later fix](unseen-user-edits-as-only-user.md) parks them within one run of the app too. A store's first user still gets those from before anybody had signed in.
