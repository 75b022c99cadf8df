# Puts and deletes queued under 0.1.0 overwrote unseen once the app was upgraded

**Found by** a model testing the fix of `old-tablet-overwrites-unseen`. Release 0.3.0 has it.

**How it showed.** Edits were made offline under 0.1.0, and this release sent them. Two of the office's notes were gone and a deleted record was back, with no conflict.

**Cause.** The conversion left unsealed puts and deletes without `seen_hash`, which in version 2 means overwriting on purpose. Only uploads that 0.1.0 had sealed were marked `first_version`.

**Fix.** `mendOverwrites`, a step of the migration to format 3, gives them the claims that `Apply` would have, from the copy beneath them. A put merges, and a delete of a changed record meets `changed`. It knows them by their lack of a time, so it also mends a store that 0.2.0 or 0.3.0 has converted.

**Not covered.** An upload that 0.2.0 or 0.3.0 has sealed from such edits cannot change. If the copy has had a download since the edit, the claim is of the newer record, as in the known issue `old-tablet-overwrites-unseen`.

**Cost.** One pass over those edits when the store is converted.

**Test.** `TestQueuedEditsOfFormat1DestroyNothingUnseen`, on a store that 0.1.0 made. The tester's script with the real 0.1.0 passes.
