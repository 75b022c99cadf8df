# Only the two adds that fail had made the field, so nobody has removed it.
office patch x -n
office move x C
backup 1
office move x B
sync
add x n=800
add x n=1000
office move x C
sync
add x n=1200
restore 1
