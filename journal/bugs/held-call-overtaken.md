# Other calls overtook one that waited a round trip

**Found by** the simulator's check of each tablet's order.

**How it showed.** Dozens of tablets in each scenario had edits of different records applied out of order.

**Cause.** The fixes of `calls-reverse-when-record-moves-back` and `false-conflict-after-refused-edit` hold a call back until the earlier edit of its record is answered. The rest of the queue went past it.

**Fix.** The rest of its chain waits with it. Only large calls, moves and premises are overtaken, as before.

**Cost.** Those calls wait a round trip too. Not timed.

**Test.** `TestRunChecksPatchesAndMeasuresDeferredWork` and the four scenarios, unchanged, which fail without the fix.
