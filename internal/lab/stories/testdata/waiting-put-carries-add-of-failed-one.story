add x n=200; patch x bad=1
put x
user ben
put x -bad
user ana
sync
user ben
sync
retry 1
