# A publication that was narrowed for a moment left records stale

**Found by** a model, by reading.

**How it showed.** A DBA set the publication to inserts only, ran an update, and set it back within a second. The updated rows stayed as they were on tablets, and only `check` told.

**Cause.** The connector reads the catalog once a second, and compared only the publication's settings.

**Fix.** [The fingerprint has the version of the publication's row](../postgres-schema.md#what-a-record-depends-on), and the copy waits for transactions that wrote meanwhile.

**Test.** `TestAPublicationThatWasBrieflyNarrowedLeavesNoRecordStale`, and a step of the random migrations.
