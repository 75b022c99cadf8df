add x n=1000; patch x bad=1
put x -bad
sync
retry 1
add x n=2800; create z bad=1
put x
