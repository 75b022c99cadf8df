backup 1
put y b=v7; append x log=v8; create z bad=1
put x
sync
user ben
restore 1
sync
retry 1
append x log=v18; put y if:b
put x
