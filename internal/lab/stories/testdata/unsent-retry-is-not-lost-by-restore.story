backup 1
patch x -log; append y log=v2
restore 1
office move x C
sync
retry 1
user ben
patch x a=v15
withdraw 1
