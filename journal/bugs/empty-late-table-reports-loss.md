# A repair reported lost work when the damaged page held none

**Found by** `TestDamageToAnyPageLosesNoEditInSilence` (client, `long`), once the table `late` had been added.

**How it showed.** With that table's only page zeroed, all 40 edits were saved, and the app still got a `store_damaged` problem that said work may be gone.

**Cause.** A repair tells that an unreadable page held no row by counting the table's rows in one of its indexes. `late` had none, so even an empty table counted as a loss.

**Fix.** The index `late_by_id`. The other tables of the device's own work have such an index, or each other.

**Cost.** One page of the store.

**Test.** The same one, unchanged.
