add x n=200; patch x bad=1
user ben
put x -bad
user ana
sync
retry 1
