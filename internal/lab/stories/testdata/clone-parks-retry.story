clone
move y B
sync
backup 1
put x
sync
backup 2
swap
restore 1
put x; append y log=v13
sync
restore 2
sync
retry 1
