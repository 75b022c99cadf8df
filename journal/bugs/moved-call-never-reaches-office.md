# Work on a reassigned order never reached the office

**Found by** a model trying release 0.4.0 as a pilot would.

**How it showed.** One offline call closed an order and filed its timesheet, and the order had been moved. The office got no change, no conflict and no refused call.
Of 300 edits to orders that had moved to a region outside the token, it got 72, and no sign of the rest. A crew whose access had ended fared the same.

**Cause.** Each side left the call to the other. The server kept nothing of a call that met `moved`, since its tablet might send it on, and the tablet sent on only those whose records had all gone to one region.
One that it sent on to a forbidden region counted as a stranger's, and past 32 KiB those were dropped uncounted.

**Fix.** The leader decides whether the call can follow, and lists it if not: see [calls that are not sent on](../moved-calls.md#calls-that-are-not-sent-on).

**Not covered.** A 0.4.0 tablet hands in nothing that it gives up on by itself: an unsent call that depends on a listed one, or one that has followed eight moves. Until every node is upgraded, its calls fare as before.
Those that are still problems are handed in once it is upgraded.

**Tests.** `TestAFailedCallIsSentOnOrListedAndNeverBoth`, `TestACallOnMovedRecords`, `TestACallOnAMovedOrderAndItsTimesheetReachesTheOffice`, `TestEveryEditOfAReassignedOrderReachesTheOffice`, `TestAnUnsentCallReachesTheOfficeWithTheOneThatItDependsOn` and the checker's fitters.
