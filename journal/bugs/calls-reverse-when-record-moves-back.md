# After a lost reply, calls on a record that moved away and back applied in reverse

**Found by** a model testing the tablet library.

**How it showed.** An upload met `moved`, and its reply was lost. The record came back. The retry got the stored receipt, while the next upload, in the same request, applied. The first then followed the record there and back, and applied last.

**Cause.** The tablet sent a record's later calls behind an unanswered upload, trusting the order of the chain. The server keeps that order, but a call that meets `moved` leaves it.

**Fix.** A call is sealed only when the earlier calls of its records are answered, or share its upload (`readyCalls`, `cutter`). It holds against 0.3.0 servers too.

**Rejected.** Waiting only behind earlier requests: a link can drop between two uploads of one request. Having the server repeat `moved` for a writer's next uploads would keep the pipeline, but reads receipts for each upload, and needs every node upgraded.

**Cost.** One record's queue went at one upload, about 16 kB compressed, per round trip, until [uploads named what they count on](../long-queues.md). Different records are not affected. The extra request releases a receipt sooner, so a store that is restored from a device backup may park a call for which it would have got the receipt. Not timed.

**After a restore** the uploads that were offered again still travelled together. Each now waits for the earlier ones that share a record with it (`TestCallsKeepTheirOrderWhenTheRecordMovesBackAfterARestore`).

**Tests.** `TestCallsKeepTheirOrderWhenTheRecordMovesBack`. `TestLostAcknowledgementsAndEditsMidUpload` counted on the pipeline, and now expects two requests. `TestRestoredTabletNeitherDoublesNorLoses` has "the original went on" twice, with another record and with the same.
