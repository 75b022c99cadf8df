# After a restore, an edit reached another record with its id

**Found by** an independent tester (a model), twice: also as `restore-sends-waiting-edit-to-stranger`.

**How it showed.** An edit was made on a copy from before a restore. The office then deleted its record, and another with the id moved in. That one got the edit, with no problem.

**Cause.** A restore uses positions again, so the tablet cleared those of its edits.

**Fix.** An edit keeps its position, and names its epoch once that has ended. An id's end notes its epoch too, and one of a later epoch counts as after the edit. The receipt of the tablet's own put or move gives the edits behind it a new position.

**Tried.** At first only an arrival that had not settled passed its receipt on. An edit behind a move that was offered again was then refused (seed 8007290).

**Cost.** Up to 9 bytes for each edit that is offered again, and 16 for each deleted id. If the office repeats a lost delete and move, a tablet's edit of the second record meets a needless `deleted`.

[A stranger that is older than the restore](restore-brings-back-stranger.md) was mended later.

**Tests.** The stories `edit-from-before-restore-meets-stranger` and `edit-behind-unanswered-create-meets-stranger`. The testers' two scripts no longer set themselves up, since a restore now holds the tablets, so they have not passed.
