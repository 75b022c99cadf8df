add x n=200
patch x -n
clone
add x n=2600
sync
swap
put x
