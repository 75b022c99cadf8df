add x n=200; patch x bad=1
put x
put x -bad
sync
retry 1
