# One lost segment file served another table's record, and stopped the sound nodes

Also `lost-segment-serves-other-table`.

**Found by** a model following up leads in the store.

**How it showed.** A node lost its newest segment while it was down. It started without complaint, and then answered with another table's record. As leader it built a digest on that record, on which the two sound nodes later stopped, at every start.

**Cause.** The next segment was numbered after the highest one present, so it took the lost file's number, and old addresses pointed into it. A checksum covered only the bytes, so the new page passed for the old.

**Fix.** A start goes through every address, and refuses a store in which one lies outside the files. It also refuses a segment with more live bytes than it holds, which is what 0.3.0 may have left. Each new checksum is seeded with a salt of the store's and with its place, so a file that is renamed, or copied from a peer, fails too. Segments of earlier releases keep their plain checksums.

A stored "last segment" was rejected: an ingestion is durable before the rows in memory are, and released stores have no such row.

**Not covered.** A wrong digest that 0.3.0 has already replicated is not mended, and followers still take the leader's digest unchecked. A reused number in a 0.3.0 store escapes if every lost extent was matched exactly and the file has as many dead bytes.

**Cost.** 0.8 s at each start for 100,000 groups and 500,000 pages, measured once on a busy machine. Format: the row `!salt`, and seeded checksums in new segments.

**Test.** `TestAStoreThatHasLostStoredBytesDoesNotOpen`, `TestAStoreThatHasUsedALostSegmentsNumberAgainDoesNotOpen`, and two cases of `TestAScrubFindsDamageThatNobodyReads`. All fail without the fix.
