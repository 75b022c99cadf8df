# A record went back to an older copy

**Found by** a model that checked a record of clients' reads under faults. It saw this once, for 1.6 s, on a live tablet after a resumed sync. A test now repeats it on 0.3.0, where the record shows 2, 1, 3.

**Cause.** A cut left a record's old row in a group that was behind, hidden by its newer row. When the record changed groups again, the newer row was removed at once, since the id still had a row. The old one showed until the third arrived.

**Fix and cost.** Those of [kill-in-commit-hides-record](kill-in-commit-hides-record.md). A removed row stays in view unless the id has a newer one, and it outranks older rows for as long as there are any.

**Tests.** `TestARecordThatChangesGroupsTwiceNeverShowsItsOlderCopy` and `TestRecordsThatKeepChangingGroupsNeverVanishOrGoBack`.
