backup 1
move x B
clone
move x A
sync
restore 1
swap
sync
swap
sync
