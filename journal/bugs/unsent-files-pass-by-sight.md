# The next user opens the last one's unsent attachments

**Found by** an independent tester (a model).

**How it showed.** Ana attached a file to a salary record offline. Ben could not read the record, but `UnsentFiles` had the hash, and `OpenFile` gave the bytes.

**Cause.** [The fix of reads](shared-tablet-users-read-one-copy.md) left files out. `OpenFile` and `Fetch` gave any cached file to whoever had its hash, downloaded ones too.

**Fix.** On a shared store those three pass over a file that a hidden record or edit names, or that another user has yet to send. It stays open to a user who has added it too, or is shown something that names it. `Status` still counts every unsent file, as it does every edit, so that nobody wipes the tablet too soon.

**A gap of the first try.** A `Fetch` that was a new user's first call still went by the last one's sight.

**Cost.** On a shared store, each of those calls reads the queue's edits that name files. For a file that a hidden record names, it also goes through the records that have any.

**Test.** `TestAUserOpensOnlyTheFilesOfWhatHeIsShown`.
