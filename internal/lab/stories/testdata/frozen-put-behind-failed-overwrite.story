backup 1
put x -n overwriting; delete y
create x
sync
restore 1
office patch y -b
