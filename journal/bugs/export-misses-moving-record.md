# An export lacked or doubled a record that changed region

**Found by** a model testing import and export in release 0.3.0.

**How it showed.** With one record moving all the time, about a third of the exports had it twice or not at all, with status 0.

**Cause.** Each table is synced at its own moment, and the tables were listed before that.

**Fix.** The export takes a feed cursor first. After the syncs it reads the departures since, and joins the names that they link into one trail for each record. Those names are left out of the copies, and the record is read once, wherever it now is.
The feed is read twice, since shards are read at their own moments too, and one reading can lack the middle of a trail. The second starts from an earlier cursor: a first attempt allowed only for gaps at the end, and doubled a record in one of 200 exports. With `Prefer: moves` a shard gives only departures, and first waits for the moves that have begun.
With `Prefer: spelling` a record comes with the white space of its JSON values, so that it has its hash. Both are headers because a node of 0.3.0 refuses unknown parameters.

**Cost.** Three or four readings of the feed, and two requests or more for each record that moved. An export fails if it outlasts the log, or if a move cannot end. While nodes of 0.3.0 answer, it may fail if a record moves on as it is read.

**Limits.** If an id is deleted and used again during one export, and both records move through the same regions, their trails are taken for one. Between the two steps of a 0.1.0 tablet's move there are two records, and an export may have both.

**Test.** `TestAnExportHasEachMovingRecordOnce`.
