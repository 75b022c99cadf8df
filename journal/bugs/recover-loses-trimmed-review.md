# `recover` lost a reviewed edit in silence after a trim

**Found by** a model that played restores and recoveries in the middle of 120 reviews, each of a call that moves five hours between two regions.

**How it showed.** One node of the surviving site died during the reviews, and `trim 0s` ran. After `recover`, 25 calls had one half and 3 had none. None was listed or named. Without the trim, with a list that the survivors lacked, and after a restore, every call ended whole and once.

**Cause.** Mending lists an item again from the history of the list's shard. [A trim kept what moves need](recover-loses-trimmed-move.md), but nothing of reviews and resolutions.

**Fix.** While a replica of the record's shard is behind, a trim keeps the claim and the hashes of its ids. `recover` names those records and refuses without `--accept-lost-records`.

**Rejected.** Keeping the item, whose values the trim must erase. A present copy of the record, as for a move, would also bring edits whose receipts are lost, into a region that has no departure to recognise them by.

**Cost.** A row of about 100 bytes for each such review, until the first sweep after the repair.

**Test.** `TestRecoverNamesTheRecordOfAReviewThatWasTrimmedWhileAReplicaLackedIt`. It fails if a trim keeps no trace.
