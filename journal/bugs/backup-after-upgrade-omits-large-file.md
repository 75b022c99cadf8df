# The first backup after the upgrade left out a sound large file

**Found by** a model testing this release's fixes. The checking of served bytes brought it in.

**How it showed.** 0.3.0 had stored 160 MB in a bucket that gives 1 MB/s. After 126 s the backup exited 1, saying that no copy could be reached.

**Cause.** A file without checksums was read through before its reply began, and the backup gave up after four silences. A tablet's first `Fetch` waited in the same way.

**Fix.** A backup and the tablet library check the hash themselves, and try again with `?recheck`. So they get such a file at once, as from 0.3.0: the backup by its route, the library by `?unchecked`. Any other client, and any file that has checksums, is checked as before.
A recheck that outlasts its client is finished in the background, and an object that it has found lost is not read through for each request.

**Not chosen.** Waiting by the file's size, which only moves the limit to a slower bucket.

**Cost.** None: the first backup reads each older file once, not twice. A 0.3.0 tablet still waits for the checksums, which are taken whether or not it gives up.

**Test.** `TestABackupAndATabletDoNotWaitUntilAnOlderFileHasBeenReadThrough`, which fails without the fix.
