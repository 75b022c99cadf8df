# The last put is frozen, and expects the sum that the adds were to leave.
backup 1
patch x a=v1
user ben
move x C
create x; create z bad=1
office move x B
add x n=400
add x n=500
sync
restore 1
create x
