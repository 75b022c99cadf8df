# A backup of 0.3.0 lacks the reference of a photo that is yet to be uploaded

**Found by** a model testing this round's fixes of restore and of file references.

**How it showed.** `verify` and `restore` said nothing. The photos were uploaded after the restore, and 5 or 6 of 24 records could not read theirs.

**Cause.** The census skipped references to files that the backup did not hold, and mending needed the file's row.

**Fix.** The census counts them, under the same rule of what is safe to mend. The operator's references count without an upload.

**Cost.** A restore of an earlier release's backup now loads its shards into a temporary store even if it has no attachments, as `verify` does. That was not timed.

**Test.** `TestATornBackupOfAnEarlierReleaseIsNoticedAndMended`.
