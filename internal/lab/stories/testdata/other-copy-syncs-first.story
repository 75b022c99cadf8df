backup 1
clone
add x n=400; patch x bad=1
sync
swap
restore 1
add y n=2400
