add x n=200; create y
add y n=500
backup 1
put y
sync
restore 1
office move x B
