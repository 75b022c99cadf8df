# An erased tablet lost the last user's photo

**Found by** a model testing the work towards 0.4.0.

**How it showed.** Ana's unsent edit and photo were handed in under Ben's token. The office could never read the photo.

**Cause.** The reference was noted under the token's subject, and the bytes under their author.

**Fix.** The server records both as uploaders. The tablet also sends, under that token, the files of unsaved edits and problems that were acknowledged only for their authors.
Noting the reference under its author instead would have trusted a stolen device's word for who that is.

**Cost.** One more commit for each such file, which may be sent twice.

**Tests.** `TestErasedTabletHandsInTheFilesOfTheLastUsersUnsavedEdits`.
