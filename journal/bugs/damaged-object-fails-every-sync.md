# One damaged object made every sync of a prefetching tablet fail

**Found by** a model testing this release's fixes. The checking of served bytes brought it in.

**How it showed.** One bit flipped in one of four objects. Each `device sync` gave up after 30 s, and a 0.3.0 tablet never got the sound photos behind it. `HEAD` on such a file answered 200.

**Cause.** The node answered `unavailable`, which tells a client to wait, even where it knew that no copy was left. `HEAD` read nothing.

**Fix.** A download that no copy can serve gets `not_uploaded` if the catalog has its object as lost, or every holder has answered that it lacks a sound copy, or the file came with a restored catalog and has not been sent yet. Tablets of every release take that code as being about the one file, and the remedy is the same: upload it. A holder that is away or cannot read its disk, and a bucket that fails, still give `unavailable`.
Each download still tries the copies, so an object that comes back is served at once. `HEAD` reads the first block, or all of a file that was found lost.

**Not chosen.** A new code, which would end a 0.3.0 tablet's prefetch. Passing over any file that stays `unavailable`, since a sync would then succeed without files that an election had only delayed.

**Cost.** A download that fails asks the holders and the catalog once more. A `Fetch` during a restore no longer waits for its file.

**Tests.** `TestALostObjectIsRefusedForGood` and `TestAFileIsLostOnlyOnceEveryHolderHasSaidSo`, which fail without the fix. `TestDamagedBytesAreNeverServed` and `TestDamagedObjectIsReplaced` now expect 409 for a file without a sound copy.
