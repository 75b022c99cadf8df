# After an order to erase was withdrawn, the tablet sent its failed calls again

**Found by** a model testing the tablet library.

**How it showed.** A tablet heard the order, and lost its link. Once it was reinstated, its problems were gone and their calls were sent as ordinary ones. [Keeping each call whole](erase-splits-failed-call.md) had stopped only half of one from applying. Edits that it had handed in counted as saved, and vanished.

**Cause.** Problems were queued again for handing in, with nothing to tell them from other edits.

**Fix.** The table `handing_in`, of store format 3, marks them and keeps their outcomes. While it has rows, an ordinary sync first sends a request without edits. If that is let in, they become problems again, and an upload that was already sealed goes without them. An edit that the office has acknowledged becomes the parked problem `device_erased`, which is not handed in twice.

**Cost.** One request after such a reinstatement, and one small query whenever the queue is listed. The problems get new ids.

**Left.** Those that 0.3.0 has queued again cannot be told from other edits.

Since 0.5.0 such calls are [handed in outside the queue](../moved-calls.md#calls-that-are-not-sent-on), and stay problems meanwhile, so that table and its wait are gone.

**Test.** `TestFailedCallsStayProblemsIfTheOrderToEraseIsWithdrawn`, with and without a receipt before the cut.
