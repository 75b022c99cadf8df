# A copy that came before its original never counted

**Found by** a model testing attachments and the bindings in release 0.3.0.

**How it showed.** After a restore the office sent its copy of a reference before the tablet sent the original. The copy answered `not_uploaded` for good.

**Cause.** A reference inherited only from those that existed when it was written.

**Fix.** A reference that does not count yet keeps a *claim*: its writer, and the scopes that the writer had then. Before a download is refused, and in each collection, the claims are judged again, through copies of copies too.
The cluster's row of each subject's scopes could not stand in for claims: it keeps scopes that the subject has lost.
Rows of 0.3.0 have no claims. They count if a reference in the same table does, or when their writer downloads with scopes that give the file. Otherwise their file is kept for as long as the record names it.

**Cost.** One more row for each writer and catalog shard, written with each batch of references whose files have not arrived. A collection rewrites each such reference once. Neither was timed.

**Tests.** `TestACopyCountsWhateverTheOrderOfItsWrites`, `TestACopyThatCameFirstKeepsItsFileThoughNobodyReadsIt`, `TestReferencesThatTheThirdReleaseLeftUnreadableAreMended`.
