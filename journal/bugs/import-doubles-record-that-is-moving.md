# An import doubled a record that was being moved

**Found by** a model testing import and export in release 0.3.0.

**How it showed.** While records moved between other regions, some rows for a new region were written as new records.

**Cause.** The search reads each table at its own moment. It found the record nowhere, or twice, and the importer took both for leave to create.

**Fix.** A search that misses a record has met its redirect, and now follows that. If it finds an id twice, it asks those shards for the departures since, and marks such finds as `moving`. The importer then searches again, up to eight times, and rejects the row only if the record never stands still. Release 0.4.0 rejected it at once.

**Cost.** One more read of history in the shards that hold a repeated id.

**Tests.** `TestAnImportDoublesNoMovingRecord`, `TestARowWaitsForItsRecordsMoveToEnd`.
