# Such a retry is sent once a further restore has lost the first add.
add x n=100
backup 1
sync
backup 2
restore 1
office delete x
sync
restore 2
sync
retry 1
sync
restore 1
sync
restore 2
