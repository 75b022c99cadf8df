# An export left out a record whose trail a deleted one had joined to another

**Found by** the model that wrote the code, which listed it, as `export-confuses-reused-id`.

**How it showed.** It was found by reading, and is shown only with a mock of the feed.

**Cause.** Names that moves had linked were taken for one record's, and the first record found there stood for all.

**Fix.** Each name is followed. Two finds count as one record only if a move during that second look links them, and that record is then read again.

**Cost.** If any record has moved, three or four more readings of the feed, and a request for each name in place of each trail.

**Tests.** `TestRecordsWhoseTrailsADeletedOneJoinsAreBothExported`.

**Left.** The delete and both arrivals could also all fall within the second look. [A later fix](export-holds-record-twice.md) ends that.
