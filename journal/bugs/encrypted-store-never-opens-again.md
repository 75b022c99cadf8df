# A store of about 2 MB cannot be encrypted or repaired

**Found by** a model testing the tablet library.

**How it showed.** Every `Open` failed with "rebuild the file: disk I/O error".

**Cause.** The copy made its indexes last, in one transaction. A new root page displaces another, and SQLite then reads the place that was left. Once the cache had spilled, that was a hole in the file, whose zeros fail the checksum when decrypted. That is the tester's reading, which fits the sizes; the read itself was not traced.

**Fix.** The copy makes every table and index before the first row, while all pages are in the cache. Checksums stay on.

**Cost.** Indexes are filled row by row. Not timed.

**Test.** `TestStoreOfAnySizeIsEncrypted` sweeps 30 sizes. It fails on 0.3.0.
