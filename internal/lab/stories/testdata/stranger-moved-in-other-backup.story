backup 1
move x B
sync
backup 2
restore 1
office delete x
sync
office create x
sync
append x log=v11
restore 2
