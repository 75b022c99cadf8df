# A trim failed any export that was running

**Found by** a model checking its record of clients' requests.

**How it showed.** A record was written and the log trimmed during the download. The export ended with `cursor_expired`, and no rows.

**Cause.** Since the fix of `export-misses-moving-record`, an export reads the feed from its start to find moves, and returned that refusal.

**Fix.** It takes a new start, lists the tables again, and syncs its temporary stores, which fetches only what they lack. After eight such trims it fails in its own words.

**Cost.** One more sync of the changes for each trim. The test has a feed that refuses; the tester's script trims a real log.

**Test.** `TestAnExportOutlastsATrim`. It fails without the fix.
