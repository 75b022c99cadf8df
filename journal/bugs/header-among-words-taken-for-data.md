# A second header among rows of words becomes a record

**Found by** the model that fixed [joined-header-taken-for-data](joined-header-taken-for-data.md), by reading.

**How it showed.** `Baum,Farbe` after `id,colour` and `beech,red` was stored, with status 0.

**Cause.** It shares no name with the first header, and no number marks the rows as data.

**A limit, with no fix.** The file has the very bytes of a sound one that lists a tree named Baum, so any rule treats the two alike.
To refuse both is to refuse every file of words alone, such as a list of names. Its user could only answer with `--one-header` on each import, which would then hide this too.

**Confirmed for 0.7.0 by a second reader (a model),** from `importer/joined.go`. That already refuses a row with a column's name, or with words among numbers.
The reader also weighed capital letters and a second byte order mark. Sound rows have the first. The second is not used yet, and would catch only files that have one. If the second header has another order, the rows below it go into the wrong fields, and the README says so.
