# A photo from before any sign-in went up as the wrong user

**Found by** a model testing the work towards 0.4.0.

**How it showed.** The first user got its edit, and the second user's sync sent the file. The reference never counted.

**Cause.** The store gave edits an author at a sign-in, and nothing did so for files.

**Fix.** At each sign-in, a file without an author gets those of the edits that name it, or else that user. One that has gone up meanwhile is due again.

**Cost.** One query in each sync, on a device that has files. It was not timed.

**Tests.** `TestFileFromBeforeAnySignInIsItsEditsAuthors`.
