# An export held a record twice

**Found by** an independent tester (a model), once, in a record of release 0.6.0 under load. It had no case. [`export-confuses-reused-id`](export-confuses-reused-id.md) had left the same gap open.

**How it showed.** A record moved to a region and was deleted during an export. Another with its id moved there while the first was being looked for. That one was then in the file under both regions.

**Cause.** The export looked twice for moving records, and then trusted what it had. The second look compared its finds only with each other, never with the tables' copies, and its own rereads were not checked at all.

**Fix.** The reads go in rounds, and the export ends only when the feed, read after the last of them, shows no way from one copy to another. Copies in doubt are dropped and read again. `exporter/settle.go` has the argument.
A read notes the regions on its way. Reads whose ways met are repeated as one, from where they met, so a record that never rests still comes to be read once. After 32 rounds the export fails.

**Not taken.** Dropping the old copy in this one case: a model of random moves, deletes and reused ids showed that the old code also left records out.
Reading one record for each group of joined names ends sooner, but loses one of two records that a deleted one has joined.

**Cost.** None if no record moves. Otherwise two more readings of the feed, and more for each further round. In the model, about one export in 30,000 took over eight rounds.

**Test.** `TestAnExportHasEachRecordOnceWhileIDsMoveAndAreUsedAgain`. Of its 20,000 worlds, the old code doubled a record 737 times and left one out 39 times.

**Through a region that the token may not read.** The token saw no move out of there, so a record that came back looked like two. The reading now has the arrivals from such regions, and links each with every move of its id, since the moves in between stay hidden.
That costs a token that reads everything nothing. Nodes of 0.6.0 do not give those arrivals. `TestAnExportHasARecordOnceThatPassesThroughRegionsWhichItMayNotRead` failed before, with one hidden region and with two.
