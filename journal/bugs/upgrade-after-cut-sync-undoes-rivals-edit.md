# The upgrade made a put undo another writer's edit

**Found by** a model testing the fix of [put-drops-fields-of-failed-edit](put-drops-fields-of-failed-edit.md), which caused it. It was never released.

**How it showed.** On 0.3.0 Ana's put changed only the hours. The office cancelled the order, and Ben's sync on her tablet brought that and was then cut. After the upgrade her put set the status to open again.

**Cause.** The migration gave a put every field in which its record differed from it, if no sync had ended since. But a sync that is cut also changes the copy, and leaves no trace.

**Fix.** The migration adds nothing to a put. It lists those fields as the problem `kept_server`, and only where an earlier edit may have gone: the record has a problem of an earlier call, or no sync has ended since and the edits' numbers have a gap. Neither a cut sync nor a wrong clock can now change what is written.

**Cost.** A put that followed a withdrawal on 0.3.0 needs the user's decision. A cut sync can still give a problem that was not needed.

**Left.** A withdrawal on 0.3.0 cannot be told from a download once a later sync has ended, and gets no problem.

**Tests.** `TestUpgradeMakesNoPutOverwriteARivalsValue`. `TestUnsentEditsOfFormat2AreMended` now expects the problem.
