# An attach becomes the next user's edit if no user had been named

**Open.** Found by a model testing this release's fixes. No fix has been tried; this is its report.

**Kind.** Wrong author. A gap in 343b9fd.

**Promise.** T8: an edit is sent only under its author's token. docs/typescript.md: a stream's patch "comes later, as its user's".

**Trigger.** The app opens the store with only `refreshToken`, and has not synced since (it may be offline). Ana, the store's user, begins the attach of a slow stream. Ben signs in with `setToken` before it ends.

**Got.** `unsaved()` gives Ben as the patch's author, and it is sent under his token. **Expected** Ana, as when the attach is awaited, or when `open` is given her token.

**Cause.** client/files.go:134 takes only the *named* user. If that is "", line 149 asks who the user is after the copy, though `AddFile` has already found the author before it.

**Repeats** 3 of 3. The control passes.

**Fix.** Give the patch the author that `AddFile` found.

**Elsewhere** (not run). Every Go app that has `Config.Token` and no `Config.User`.
