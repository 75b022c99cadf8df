# A read during an erasure said that the store was closed

**Found by** a model testing the tablet library, as a lead.

**How it showed.** `Get` and `Select` failed with `ErrClosed` on an open client, while a sync obeyed an order to erase.

**Cause.** Only a query's start was tried again on the new store, not its first step. And all attempts could be spent in the moment between the old store's refusing calls and the end of its opening.

**Fix.** `Select` takes its first row within the attempt, and a call waits for the erasure before it tries again. Rows that the app has begun to read [end with an error](open-rows-closed-at-erasure.md), since their store is gone.

**Cost.** None.

**Test.** `TestReadsGoOnDuringAnErasure`. It fails without the fix.
