# During a rolling upgrade from 0.3.0, an import doubled records that had once moved

**Found by** a model testing this release's fixes.

**How it showed.** With two of five nodes upgraded, a file that named a third region under `--ids unique` left 6 to 11 of 40 records in two regions, with status 0.

**Cause.** A search took a record for found only if the find had `Since`, which a node of 0.3.0 does not send. So it followed a redirect to the same record, and listed it twice. The importer takes two finds to mean that ids repeat.

**Fix.** A find counts by its state, also where moving records are marked. Trails list each region and id once, since an older node answers for its whole shard.

**Cost.** None. No release had the bug. A node of 0.3.0 still gives no redirects, so a record that leaves it during the search can be missed, as in that release.

**Test.** `TestATrailToAnOlderNodeFindsItsRecordOnce`. It fails without the fix.
