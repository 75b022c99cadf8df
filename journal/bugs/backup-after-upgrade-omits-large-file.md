# The first backup after the upgrade leaves out a sound large file

**Open.** Found by a model testing this release's fixes. No fix has been tried; this is its report.

**Kind.** An incomplete backup, which exits 1 with a wrong reason. A regression of b4c1229: 0.3.0 passes the check.

**Promise.** docs/attachments.md: "Backups hold every file."

**Trigger.** 0.3.0 stored a file that takes over 126 s to read: here 160 MB from a bucket that gives 1 MB/s (a file of 1 GiB needs 8.5 MB/s, and a backup reads eight at once). Nobody has downloaded it since the upgrade, and no earlier backup lies beside this one.

**Got.** After 126 s: "the backup can be restored, but lacks 1 attachments of which no copy could be reached". **Expected** the file, as in the control (162 s), where this release stored it.

**Cause.** A file without checksums is read through before its reply begins (files/content.go:70, sums.go `sumsOf`). The backup gives up after four silences of 30 s (backup/files.go, `persist` and `copyFile`). The reading goes on, so a later backup should have it.

**Repeats** 2 of 2. The check takes over two minutes, and needs `$GROUPLOG_030`.

**Fix.** The backup checks the hash itself, so send it the bytes while they are summed. Or let it wait by size, as `isStored` does.

**Elsewhere** (not run). A tablet's first `Fetch` of such a file, with a `Patience` of 30 s.
