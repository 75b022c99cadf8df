# After two drops in one table, a sync removed a live record

**Found by** a model testing the exceptions that the promises admitted. At each drop a record got a place in a group that had arrived. `Sync` returned nil with 1,201 of 1,202 records.

**Cause.** A table was levelled only once in a sync, so that the sync would end.

**Fix and cost.** Those of [one-drop-hides-record](one-drop-hides-record.md). Every reply that reaches its `TableEnd` leaves the table whole, so no count of rounds is needed.

**Test.** `TestRecordsThatKeepChangingGroupsNeverVanishOrGoBack` moves records at every drop.
