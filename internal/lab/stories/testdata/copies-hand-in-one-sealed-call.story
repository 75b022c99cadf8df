# One copy hands the last call in again after the restore. The other has sealed it in the same upload, aborts it, and must give it the same id.
put x if:b; put y
office move x B
backup 2
office move x A
sync
put x; create z bad=1
clone
sync
restore 2
