# The patch had followed its record from C. After the restore it is sent back there.
create B/x; patch y b=large5
office move x B
append x log=v6
needs A C
sync until upload 3
cut
move x C
sync
backup 1
patch x -a
office move x A
move x A
office move x B
sync
restore 1
sync until group 2
