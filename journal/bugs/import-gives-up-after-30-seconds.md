# An import gave up after 30 seconds

**Found by** a model testing import and export in release 0.3.0.

**How it showed.** A shard without a quorum stopped an import after 30 seconds, where the manual says two minutes.

**Cause.** The list of tables and the search went through the office client, whose patience was fixed.

**Fix.** The import gives that client the sender's patience.

**Cost.** None.

**Test.** `TestAnImportsSearchesOutlastHalfAMinuteWithoutServers`, a long test.
