# `backup verify` passed an entry with wrong content

**Found by** the model that wrote the code, which listed it, as `verify-misses-wrong-entry`.

**How it showed.** A planted bug that blanks entries went unnoticed unless the checker restored a point that needed them. No fault is known to write such an entry.

**Cause.** Only one point was assembled, from each shard's newest base. A blank entry has the store reject all later ones, which leaves sound digests.

**Fix.** `verify` replays the point's chain from every base. An entry must not have been decided at a position that the shard has not reached, and at the next base the records must match their digests and that base's.

`verify`, `restore` and `recover` now also share one last check, `Backup.Examine`: digests, each arrival's departure, the end of each redirect, and each reference. `restore` refuses a fault without `--accept-lost-records`, and lists the records whose files it lacks.

**Cost.** `verify` loads every base of the chain and scans it twice, and its scratch store holds all shards at once. `restore` loads and scans the records once more, and needs room for that copy. Neither was timed.

**Tests.** `TestAnEntryWithTheRightIndexAndWrongContentIsFound`, `TestVerifyAndRestoreRefuseABackupThatHasTornAMove` and `TestTheCheckNamesTornRecordsAndNoMendedOne`.

**What it does not check.** The manual claims none of these, and they take a bug in the writer, since a checksum covers every stored byte. Rows without a digest, such as receipts, are not compared. Wrong entries that agree with each other show only once a right one, or a base, follows them. An earlier chain is replayed only with `--at`.
