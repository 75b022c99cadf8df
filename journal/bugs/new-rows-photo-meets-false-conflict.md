# The first photo of a new PostgreSQL row met a false conflict

**Found by** an independent tester (a model). No release had it.

**How it showed.** Under `Live`, an app put a row and attached a photo. The row came back during the copy with `photo: null`, and the photo became `kept_server`. So it did if her own earlier request for the field was refused or withdrawn.

**Cause.** [Another fix](slow-photo-request-overwrites-later-one.md) took any change in what reads showed for a newer value.

**Fix.** Null counts as no value, and the values that lay beneath her own requests at the call count as older.

**Cost.** A value that is set during the copy, and equals one of those, is replaced: nothing tells the two apart, and it was there to be replaced at the call.

**Test.** `TestASlowPhotoMeetsNoConflictWithWhatWasThereBeforeIt`.
