append x log=v1; patch y a=v2
backup 1
append x log=v8
patch x -log
sync
restore 1
office move x B
