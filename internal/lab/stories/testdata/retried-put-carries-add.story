add x n=1300; patch x bad=1
put x -bad; create z bad=1
sync
retry 2
sync
retry 1
