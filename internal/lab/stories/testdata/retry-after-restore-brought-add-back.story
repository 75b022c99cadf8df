# A retry counts once if a restore has already brought the first add back.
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
