# One damaged page ended a tablet's prefetching in silence

**Found by** a model that flipped bits in a tablet's files between syncs.

**How it showed.** Syncs succeeded and listed no problem, but never prefetched again. Release 0.4.0 does the same.

**Cause.** The policies had one copy, in the attachments' database, and its repair went on without the lost row.

**Fix.** The store keeps a second copy among its settings. A store of an earlier release gets it at its first sync.

**Cost.** One small read in each sync.

**Tests.** `TestPrefetchPoliciesOutlastDamageToTheirPage`.
