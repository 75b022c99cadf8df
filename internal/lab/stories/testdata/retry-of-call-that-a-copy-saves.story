backup 1
add x n=5; add y n=5
clone
office move x B
sync
retry 1
sync
restore 1
swap
sync
