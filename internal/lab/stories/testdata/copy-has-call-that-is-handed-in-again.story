# The original hands the call in again before the copy has sent it.
backup 1
put x
sync
put x; create z bad=1
clone
sync
restore 1
office move x B
