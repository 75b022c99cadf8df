backup 1
add x n=5; add y n=5
delete y
sync
restore 1
office move x B
