# Two stories of sums disagree with the model

**Found by** random stories.

**How it shows.** A retry whose add has already counted becomes a problem if its record is gone. After a restore, a put leaves out a sum whose add has met `removed`.

**Cause.** By reading, in the first the restore has undone the move, so the retry goes to a region that has neither the record nor the mark of its add. It meets `deleted`, as [any edit there does](restore-hides-waiting-edit-of-moved-record.md).
In the second the put is frozen. A frozen put takes over from an edit that fails, but not from one that loses only a field. The add's value stays in its problem.

**Fix.** After a restore the first is parked, with its value. The put of the second lay behind a parked call and a failed one, and is now [`aborted`](waiting-moves-misshown.md).
Letting the model accept either outcome had been tried before. A second reader called that looser.

**Tests.** The stories `counted-retry-fails-without-its-record` and `put-behind-add-that-met-removal`.
