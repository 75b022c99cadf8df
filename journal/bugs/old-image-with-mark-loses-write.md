# An old disk that came back with its mark lost an acknowledged write

**Found by** a model testing the admitted limits of replication.

**How it showed.** One node of three was put back from a copy of its data and mark folders, with no reboot. It voted at once, beside a node that was behind, and an acknowledged record was gone.

**Cause.** The mark proved a disk by its content alone, which a copy has too.

**Fix.** A mark of version 3 holds the time of its write, which must match its file's ctime, and its checksum covers its inode. Each is needed: a copy that is written over the mark keeps the inode, and one that is taken just after a write and moved into place has the right time. A mark of an earlier version still counts, so that an upgrade needs no witnesses, unless its ctime and mtime differ.

The kernel's keyring was rejected, since containers commonly forbid it. The cluster in one process put the mark back after each kill; it now keeps a killed node from writing it.

**Not covered.** A machine that is restored with its memory has the same kernel, inode and ctime as the original, so nothing on it can tell. The same goes for a rollback of the file system that holds the mark, which the default in memory rules out. Only asking the peers at every start would catch those, and then a majority of restarted processes would not be enough. A mark of 0.3.0 that is copied without its times also passes.

**Cost.** Two more system calls for each fsync, not timed. A `chown` or `chmod` of the mark now counts as a reboot.

**Test.** `TestAnOldDiskThatComesBackWithItsMarkWaitsForWitnesses` and `TestACopyOfAMarkProvesNothing`. Both fail without the fix.
