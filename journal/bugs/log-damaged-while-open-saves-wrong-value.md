# Damage to the log of an open store saves a wrong value

**Found by** a model testing the fixes of the tablet's file.

**How it showed.** A bit flipped in `STORE-wal` while the app ran. After a clean close, 4000 reached the server as 5000.

**Cause.** SQLite checks a frame only in recovery. The checkpoint copied the bad page, and gave it a good checksum.

**Fix.** The process remembers a hash of each page that it writes to the log, and a read that differs fails as damage. The log then stays, for the next opening to repair.

**Cost.** A hash for each page that enters or leaves the log, and a map entry for each write.

**Test.** `TestDamageToTheLogOfAnOpenStoreIsFound`. It fails without the fix.
