# Two stories of sums disagree with the model

**Found by** random stories.

**How it shows.** A retry whose add has already counted becomes a problem if its record is gone. After a restore, a put leaves out a sum whose add has met `removed`.

**Cause.** By reading, in the first the restore has undone the move, so the retry goes to a region that has neither the record nor the mark of its add. It meets `deleted`, as [any edit there does](restore-hides-waiting-edit-of-moved-record.md).
In the second the put is frozen. A frozen put takes over from an edit that fails, but not from one that loses only a field. The add's value stays in its problem.

**Open.** Letting the model accept either outcome was tried. A second reader called that looser, so it was taken out.
