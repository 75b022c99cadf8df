create x; append y log=1
office append y log=2 # trigger
backup 1
sync
restore 1
office move x C
put y
