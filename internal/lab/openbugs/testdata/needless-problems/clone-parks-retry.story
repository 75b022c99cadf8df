clone
move y B
sync
backup 1
put x
sync
backup 2
swap
restore 1 # trigger
put x; append y log=v13
sync
restore 2 # trigger
sync
retry 1 # trigger
