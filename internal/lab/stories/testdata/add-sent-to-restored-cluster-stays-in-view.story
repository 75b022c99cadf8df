# The add is sealed before the restore is known, so the row in B cannot have it.
office add x n=200
backup 1
add x n=500
user ben
office move x B
sync
user ana
restore 1
