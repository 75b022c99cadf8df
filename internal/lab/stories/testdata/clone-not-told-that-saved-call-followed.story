append x log=v1
sync
put x -a
backup 1
sync
restore 1
office move x B
sync until group 3
clone # trigger
