# A mirror held appended items twice

**Found by** a model testing release 0.3.0.

**How it showed.** An item that was appended between taking the cursor and the export was in both.

**Cause.** `appended` did not say where its items go, so it could not be replayed.

**Fix.** The history notes how long the list was, and the feed gives that as `appended_at`. A reader cuts its list to that length first.

**Cost.** An append to a list of over 1 kB counts its items, once for a series of calls, and adds a note to the history. That was not timed.

**Not covered.** Changes that 0.3.0 committed have no index, and a reader that ignores it is as before. A position in each exported row would not have helped a reader that fetches one record.

**Test.** `TestReview/appends` and `TestTheHistorySaysWhereASeriesOfAppendsBegin`.
