# The move is of the record whose condition fails, though a rival has taken that back.
user ben
patch x -a if:b; create z bad=1
user ana
office move x B
sync
move x A
office move x A
