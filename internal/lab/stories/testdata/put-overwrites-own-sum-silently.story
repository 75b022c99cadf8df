backup 1
add x n=1200; put y
put x; put y
add x n=1800
sync
put x
restore 1
office move x B
