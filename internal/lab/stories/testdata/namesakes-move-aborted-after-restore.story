backup 1
office create B/x
add x n=200 if:b
sync
move x C
sync
restore 1
move x A
office delete x # trigger
