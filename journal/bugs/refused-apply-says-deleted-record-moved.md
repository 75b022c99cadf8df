# `refused apply` said that a deleted record had moved

**Found by** a model testing the core.

**How it showed.** A tablet's call followed its record from east to west, and was refused there. The record was deleted. Applying the call failed with "has moved to the region east".

**Cause.** The answer `moved` is also how a followed edit is sent back to its origin, and the office took it at its word.

**Fix.** Unless the region has that redirect, the refusal says that the record has been deleted.

**Cost.** None.

**Test.** `TestARefusedCallWhoseFollowedRecordIsDeletedSaysSo`.
