# A record that was created again after a restore passed for a stranger

**Found by** an independent tester (a model), twice: also as `reviewed-create-makes-own-record-stranger`. [A fix](restore-brings-back-stranger.md) had caused it.

**How it showed.** The office repeated a lost create, or applied a listed one. A tablet's old move then took the record away, and other old edits met `deleted`.

**Cause.** Only a create that a tablet offered again counted as making the same record.

**Fix.** So does a reviewed one. And a move from before the restore takes the other edits from then along. That costs a row for each such move.

**Left.** [Any other move](repeated-create-and-move-fail-edit.md).

**Tests.** `TestAnEditFollowsAMoveThatIsOfferedAgainOnARecordThatTheOfficeHasPutAgain`, `TestAnEditFollowsTheRecordThatAReviewHasCreatedAgain`.
