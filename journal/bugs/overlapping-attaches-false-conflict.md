# A lone writer's slow attach conflicted with her own edits

**Found by** a model testing the tablet library with random stories.

**How it showed.** An attach got `overwrote` after a put without the field, after an earlier attach was aborted, or after a patch was withdrawn from under an overwriting put.

**Cause.** Each of these set the value that the attach claims to have seen, whichever edit was the last to set the field.

**Fix.** The claim comes from the last unanswered edit of an earlier call that sets the field (`sqlstore/lateseen.go`). An aborted attach hands nothing on. The claim is also taken back when an overwriting put is removed, and across a queued move.

**Cost.** A few queries for each open attach.

**Test.** `TestOverlappingAttachesOfALoneWriter`.
