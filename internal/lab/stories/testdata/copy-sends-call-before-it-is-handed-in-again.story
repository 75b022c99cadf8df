# The copy sends the call to the restored cluster first.
backup 1
put x
sync
put x; create z bad=1
clone
sync
restore 1
office move x B
swap
sync
