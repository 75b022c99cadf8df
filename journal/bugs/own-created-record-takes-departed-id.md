# A record that a 0.1.0 tablet had made itself took a departed record's id

**Found by** a model testing the fix of `move-takes-id-of-departed-record`.

**How it showed.** Pole 7 left east. A tablet created another pole 7 with `--if-new --place`, and moved it to east. An offline edit of the first landed on it.

**Cause.** Such a create looks like the first step of a move. The check of the replaced redirect was skipped for it, for the sake of a record that is moved twice offline and ends in an earlier home: no trail leads to its second source until the first move has ended.

**Fix.** The check always runs. If the original may be a copy, the departure passes when the same call has the departure that links the trail's end to it. Otherwise it waits up to 1.25 s for another shard to decide one, and is then `id_taken`.
Taking a copy back no longer marks the original as settled, since that may be the copy of a stale move too, which must go in its turn.

**Rejected.** Passing when the trail ends at a record with equal content: two records can be equal, and a stale move's copy equals its original, which would be doubled.

**Cost.** Such a refusal takes 1.25 s. If the first of two offline moves is held up for longer, or has to be repeated because of a rival's edit, a second one to an earlier home is refused. The tablet shows the problem, and the record stays in the region between.

**Test.** `TestTwoStepMovesThatWereMadeOffline`.
