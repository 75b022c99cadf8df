# On a PostgreSQL row, a photo that was removed during its copy still arrived

**Found by** an independent tester (a model). 0.5.0 has it.

**How it showed.** Ana attached a photo to a row that had none, and set the field to null during the copy. The row got the photo.

**Cause.** [The first fix](slow-photo-request-overwrites-later-one.md) compared only values, and this edit changes none.

**Fix.** The app's patch of the field, or delete of the record, also makes the photo a `kept_server` conflict.

**Cost.** That problem, also if the edit later fails.

**Test.** `TestASlowPhotoDoesNotUndoItsRemovalFromARow`.
