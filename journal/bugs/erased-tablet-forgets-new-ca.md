# An erased and reinstated tablet was shut out after a rotation of the CA

**Found by** a model testing release 0.3.0.

**How it showed.** Every sync after the erasure failed on an unknown authority.

**Cause.** The learned CAs and addresses are a setting of the store, which an erasure deletes.

**Fix.** They are written into the new store before it is used. They are no user's data. [A later fix](killed-erasure-forgets-new-ca.md) covers a kill between the deletion and that write.

**Cost.** None.

**Test.** `TestALiveTabletLearnsANewCAAndKeepsItThroughAnErasure`, which fails with only the other fix.
