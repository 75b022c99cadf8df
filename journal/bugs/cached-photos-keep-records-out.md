# Cached photos kept new records out for good

**Found by** an independent tester (a model). 0.5.0 has it.

**How it showed.** A tablet prefetched more photos than its disk held. Every later sync ended with `ErrDiskFull` and brought no new order, beside 68 MB of photos that the cluster had.

**Cause.** Files could fill the disk to the very reserve at which records stop, and only a file ever evicted a file.

**Fix.** When a download of records or an edit does not fit, the cache evicts 4 MiB or more by its usual rules, and the work is tried again, until no file can go. A prefetch leaves those 4 MiB free, so that it does not fetch again what was just evicted.

**Cost.** On such a disk, each step repeats a request and the group that did not fit. A prefetch holds up to 4 MiB less.

**Test.** The script of this name in `internal/lab/openbugs`, which must pass.
