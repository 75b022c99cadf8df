move x B
backup 1
sync
restore 1
office delete x
backup 2
sync
restore 1
sync
append x log=v18
restore 2
office create x
