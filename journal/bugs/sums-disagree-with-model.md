# Two stories of sums disagree with the model

**Found by** random stories.

**How it shows.** A retry whose add has already counted becomes a problem if its record is gone. After a restore, a put leaves out a sum whose add has met `removed`.

**Cause.** Not traced. The library may be right, and the manual unclear.

**Open.** Letting the model accept either outcome was tried. A second reader called that looser, so it was taken out.
