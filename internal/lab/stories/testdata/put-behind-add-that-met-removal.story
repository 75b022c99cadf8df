append x log=v1
clone
patch x n=200; delete y
swap
put y a=v4
create x
sync
swap
add x n=1400
sync until upload 1
put x
