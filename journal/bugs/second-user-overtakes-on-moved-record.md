# Two users' calls on a moved record applied in reverse

**Found by** a model testing the tablet library.

**How it showed.** Ana appended to `north/order/17` offline. The office moved it south. Ben, on the same tablet, appended to it there and synced. The list ended with his step first.

**Cause.** The queue knew a record by region, type and id. A call learns of a move only from its own receipt, and Ana's cannot be sent under Ben's token.

**Fix.** A call waits for earlier ones to the same type and id in *any* region (`device/namesakes.go`), unless the earlier one's record is known to stay where it is: it is still to be created, or this sync has brought its table up to date and the copy has it. Nor do one user's calls wait if the copy has the id in both regions. Nothing is stored, so queues of 0.3.0 get the same.

**Rejected.** Marking the edits when a download removes their record: a log does not say where a record went, and the two regions arrive in either order. Making those calls wait too: ids that repeat in each region are common, each such sync took a second request, and copies of a store no longer cut their queues alike (`TestKilledAtEveryStorageWrite` parked an add).

**Cost.** Two users' calls to different records with one id wait a round trip for each other. If the earlier call is another user's, and its record is deleted or outside the needs, the later one waits until that user syncs. Ben still does not see Ana's edit on the moved record until then.

**Later.** One user's calls [had to wait too](calls-on-both-rows-reverse.md).

**Tests.** `TestSecondUserWaitsOnARecordThatHasMoved`; `TestSecondUserDoesNotWaitForAnotherRecordWithTheSameID` rules out always waiting.
