backup 1
office move x B
sync
add x n=1300
clone
sync
backup 2
swap
kill
restore 1
sync
retry 1
restore 2
