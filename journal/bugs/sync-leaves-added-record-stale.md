# A sync left a record stale if the user added to it meanwhile

**Found by** a model testing the tablet library. `Sync` returned nil, and the record lacked a change from before the call.

**Cause.** The add kept its record as it was, in case a copy of the store had sent it, but the run never sent it.

**Fix.** A run takes up the edits that keep a record older than its target, and `SyncFirst` waits for them. See [shared-tablet-hides-record-with-waiting-add](shared-tablet-hides-record-with-waiting-add.md).

**Cost.** One more request, if the user adds during a sync to a record that this sync changes.

**Test.** `TestSyncResolvesAnAddMadeWhileItWaited`.
