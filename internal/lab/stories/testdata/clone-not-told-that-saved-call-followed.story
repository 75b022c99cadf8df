# A copy of the store need not show a saved call where the other copy has taken it after a restore.
append x log=v1
sync
put x -a
backup 1
sync
restore 1
office move x B
sync until group 3
clone
