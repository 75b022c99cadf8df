# A refused Open deletes the log

**Found by** a model testing the tablet library.

**How it showed.** After a kill, one `Open` with no key or another key deleted `STORE-wal`, and every edit since the last checkpoint.

**Cause.** SQLite opened the file for writing before the key was known to be right, took the log that it could not decrypt for empty, and removed it on closing.

**Fix.** Package `dbfile` reads the file and its log around SQLite first. The key is proven by the header, or by the checksum of a page in a sample, and the format is checked too. Only then does SQLite open the file. `STORE-files` goes the same way.

**Cost.** An `Open` after a kill reads the log twice. Not timed.

**Test.** `TestRefusedOpenChangesNoByte`. It fails on 0.3.0.
