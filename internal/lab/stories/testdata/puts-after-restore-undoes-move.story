# Puts on both sides of a move that a restore has undone make no conflict with each other.
backup 1
office move x B
put x -a
sync
put x b=v10
sync
restore 1
sync until group 1
put x
sync
put x a=0
restore 1
sync until table 1
put x a=v16
