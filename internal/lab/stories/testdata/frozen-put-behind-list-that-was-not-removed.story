put y -log; put x
append y log=v8; put y
backup 1
sync
restore 1
office delete x
