backup 1
put x -b
patch y a=v4; put x
sync
restore 1
office move x B
put x b=v12
