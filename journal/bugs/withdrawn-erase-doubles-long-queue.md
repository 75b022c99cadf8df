# A long queue was both saved and listed for review

**Found by** a model that ordered tablets erased, and reinstated them, while their long queues were being cut.

**How it showed.** In 4 of 80 runs, up to 43 of 60 calls were in their records and in the office's list. A reviewer would have applied them again.

**Cause.** A tablet that learns of a failed edit recalls the calls of later uploads that count on it, without waiting for their receipts. That is safe only if the server never takes such a call.
In a surrender it did, and the tablet made the same exception. But each went by the request in hand: the server by the surrender, and the tablet by the ordinary sync in which it later got the receipts.
The other way round, calls that a surrender had not recalled applied after the reinstatement, although their condition had failed.

**Fix.** Neither side makes the exception. The tablet also queues again what a surrender's receipt calls out of turn. With the server's half alone it took those calls for handed in, and erased them.

**Rejected.** Noting on the tablet that an upload has been surrendered. It is a new state, and a restored store would lack it.

**Cost.** One more round trip before an erase, if an edit had failed just before the order.

**Tests.** `TestALongQueueThatWasBeingHandedInIsNotAlsoSaved`, `TestALongQueueFailsWithAConditionWhoseReceiptCameInAHandIn`, `TestALongQueueIsHandedInWholeBehindAFailedCall`.
