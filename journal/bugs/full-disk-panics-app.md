# A full disk panics the app

**Found by** a model testing the tablet library.

**How it showed.** A nil pointer in `vfsUnfetch`, under `emptyLog`, after a transaction had failed for room.

**Cause.** The SQLite library tells SQLite that a file can be mapped into memory, and its checksum layer then has no mapper to give. A checkpoint that finds the log's header changed unmaps the file.

**Fix.** The file system layer hides the mapper. Checkpoints, and every transaction on the attachments, also turn a panic into an error. The spare file is given up before a durable write on a full disk, not after it has failed.

**Cost.** One more `statfs` for each durable write.

**Test.** `TestFullDiskIsAnErrorAndNoPanic`, which panics on 0.3.0.

**Failed attempts.** A test with only a made-up free space, and one with only failing writes, both passed on 0.3.0. The panic takes both, on a file that was opened again.
