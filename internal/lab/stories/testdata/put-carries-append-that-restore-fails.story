backup 1
put y; append x log=v6
sync
put x
restore 1
office move x B
sync
retry 1
