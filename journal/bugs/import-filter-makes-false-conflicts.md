# After hundreds of values, an import takes a new one for an old one

**Found by** the model that designed [the imports' memory](../import-again.md), from its filter's formula.

**How it shows.** Files change a field nightly, another writer sets it, and a file catches up with that. Its next value can become a conflict: one in 1,000 after 100 values, and one in 15 after 365.

**Cause.** Beyond 32, a field's earlier values are in a Bloom filter of 257 bytes.

**Open.** No fix was built. An exact list would grow for ever and be rewritten at each change, and forgetting would let an old file undo an edit. The conflict is the safe side: it keeps both values, and the import exits 1.
