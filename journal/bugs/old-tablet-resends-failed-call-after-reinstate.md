# A 0.3.0 tablet sends its failed calls again once an order to erase is withdrawn

**Found by** a model fixing [the same fault in a later library](hand-in-after-reinstate-applies-as-edits.md).

**How it showed.** An app on the 0.3.0 library had a failed call, heard an order to erase, lost its link, and was reinstated. A new node refused its hand-in, and it kept its store. Its next `Sync` applied the call.

**Cause.** That library queues its failed calls again as soon as it hears the order, as new calls with new times. A node sees an ordinary upload, and a later library that opens the store sees ordinary edits.

**Fix.** The library of 0.4.0 has it. The changelog says not to reinstate a device with an older one.

**Can a server refuse safely?** No.
- Refusing the hand-in stops only the first `Sync`. Taking it for review would have the reinstated tablet erase itself, and one that had restarted sends no hand-in at all.
- Calls that are dated between the order and the reinstatement could go to the office for review. But a tablet that was thought lost, and was only offline, has made all its sound edits in that time. Tablets of 0.3.0 and 0.4.0 send no version, so this would divert 0.4.0's too, and by the tablet's own clock.
- The server keeps nothing of a call that failed by its condition, so it cannot recognise it.

**Confirmed by a second model,** with one more option: `device reinstate` could refuse a device that has heard its order and sent no capability. That would refuse 0.4.0's sound tablets too, and store each hearing only for old programs. The fix is the newer library, so it stays an upgrade step.

**Test.** `TestATabletThatIsReinstatedAsItHandsInKeepsItsStoreAndAppliesNoFailedCall`, for today's library. The script that showed the bug needed 0.3.0's source, and is gone.
