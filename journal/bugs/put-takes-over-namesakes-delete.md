# A put removed fields that its author never saw

**Found by** the random stories (seed 8065804).

**How it showed.** A copy of a store had a create in one region, a put on top of it, and a delete of the same id in another. The office moved that record onto the create's name.
The create was parked and the delete aborted. The put then emptied the moved record, with no conflict.

**Cause.** Parking had frozen the put, which then took over the failed delete's removals, as if it had been made behind that.

**Fix.** A put whose author saw a record takes nothing over from a delete that was made in another region.

**Wrong guess.** That the rule for creates would serve. It counts the region that the delete's record has gone to.

**Cost.** None.

**Test.** The story `put-behind-parked-create-ignores-namesakes-delete`.
