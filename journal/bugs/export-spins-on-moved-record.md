# An export took all memory if a record with half a surrogate pair moved meanwhile

**Found by** a model testing this release's fixes.

**How it showed.** A record with `"cut \ud83d"` changed region during an export, which then grew by 200 MB a second.

**Cause.** `Content.fields` was written for requests that have been checked. It refused such text and ignored the error, so it added a field for ever.

**Fix.** It decodes as stored values are decoded elsewhere, and returns its errors. Requests are still checked before it.

**Cost.** None.

**Test.** `TestARecordWithHalfASurrogatePairIsFollowed`. It fails with the stricter decoder.
