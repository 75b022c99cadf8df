put y overwriting; add y @q n=500; create z bad=1
put y
sync
retry 1
