# The patch shows in C, so the row in A must not come back.
office move x B
needs C B A
office move x C
patch x -n
sync until group 1
office move x B
append x log=v3
sync until receipt 1
