# A damaged object in a bucket could not be replaced

**Found by** a model testing attachments.

**How it showed.** With one byte of an object wrong, `?recheck` did nothing, `files restore` restored nothing, and a new upload was told `stored` while its sound bytes were dropped.

**Cause.** An object counted as sound if it had the right size. On disks too, an upload was acknowledged on the strength of copies that nobody had read.

**Fix.** `secureSound` reads every copy through before an upload or a restore is told that the cluster has the file, and on `?recheck`. An object that is missing or wrong is marked `lost` in the catalog. `status` counts it, and each pass of repairs reads it again in case the bucket has recovered. The next upload or `files restore` replaces it.

**Cost.** A repeated upload reads the stored file, and `files restore` reads every file that the cluster has. It waits longer for that, by each file's size.

**Since fixed.** At first [nothing read a bucket through unasked](bucket-damage-goes-unnoticed.md).

**Tests.** `TestDamagedObjectIsReplaced`, and the end of `TestDamagedBytesAreNeverServed` for disks.
