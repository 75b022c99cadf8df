append x log=v1; add x n=200; create z bad=1
put x -log
sync
retry 1
put x
