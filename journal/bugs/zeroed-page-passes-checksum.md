# A zeroed page locks in every edit

**Found by** a model testing the fixes of the tablet's file.

**How it showed.** With the last overflow page of an edit zeroed, every sync failed to parse it, and nothing was repaired.

**Cause.** In the SQLite library's layer, the checksum of zeros is zeros.

**Fix.** An edit that does not decode counts as damage, and the repair makes it a problem.

**Cost.** A repair decodes every queued edit and problem once.

**Test.** `TestEditThatNoLongerDecodesHoldsUpNoOther`. It fails without the fix.

**Left.** A zero page cannot simply be refused: a value of zeros makes one too. Zeros that fall wholly within one value of an edit still decode: see [zeroed-value-is-sent](zeroed-value-is-sent.md).
