# An edit goes out as the next user's after a close

**Found by** a model testing the tablet library.

**How it showed.** The app closed before its slow token callback had answered. The feed named the next user as the edit's author.

**Cause.** Whoever signed in next got every edit that had no author.

**Fix.** Only the answer that was asked for an edit gives it an author for certain, and it is asked for again if other edits came meanwhile. `Close` and `Suspend` wait two seconds for it. Without it, the edit is the next user's only if the store has never had another. Otherwise it becomes the problem `author_unknown`.

**Cost.** On a shared store such an edit must be applied again. A sync that ends while an answer is still due there returns `ErrEditsWait`.

**Test.** `TestAnEditWhoseAuthorCannotBeKnownIsAProblem` and `TestClosingWaitsForTheAuthorOfAnEdit`. Each fails without its part of the fix.

**Left.** If the app names no user, and its callback never once answers for a second user, the store has seen only one user, who gets the edit.
To the library that history is the same, call for call, as the common one in which the only user works offline while the callback cannot renew her token. So it must treat both alike.
Parking both would turn a day's offline work into problems on every such tablet, and refusing the `Apply` would stop offline work. An app that names its user meets neither.

**Confirmed by a second model.** The one refusal left, to demand `Config.User` of every app, would stop the apps that follow the manual and have a single user. It is in the README's limits.
