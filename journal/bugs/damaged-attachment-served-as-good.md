# A node served a damaged attachment with status 200

**Found by** a model testing the admitted limits. The manual left the check to the client.

**How it showed.** After one bit flipped in one node's copy, that node sent the whole file with 200 and ranges with 206, again and again. The other copy was sound.

**Cause.** A copy was hashed only on `?recheck` and in the daily reading, never as it was sent.

**Fix.** A file's row in the catalog has a CRC-32C for each 64 KiB, taken in the pass that checks the upload's hash. `content` reads a block, checks it and only then passes it on. On a mismatch it goes on from the next copy and has the bad one replaced. A reply's head waits for its first block, so a file that cannot be read gets `unavailable`; later damage cuts the reply. Objects and moves to a bucket take the same path.
A file from an earlier release gets its checksums at its first download, from a copy that has the right hash.

**Not chosen.** Hashing on the way and cutting the reply before its end. That cannot cover a range, and a client that resumes keeps the wrong bytes.

**Cost.** Four bytes of catalog for each 64 KiB, and 64 KiB of memory for each download. An older file is read once more. Not timed.

**Tests.** `TestDamagedBytesAreNeverServed`, `TestFilesOfTheThirdReleaseAreCheckedAsTheyAreServed`.
