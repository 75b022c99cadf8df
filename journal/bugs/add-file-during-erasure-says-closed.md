# `AddFile` during an erasure said that the store was closed

**Found by** a model testing the tablet library.

**Cause.** It used the opening that the erasure was ending, and passed on its error.

**Fix.** A copy that an erasure cuts short returns `ErrErased`, from `Attach` too. Before the copy has begun, `AddFile` waits for the new store, as other calls do.

**Cost.** None.

**Test.** `TestAFileWhoseCopyAnErasureCutsShortSaysSo`.
