# The patch is of the record that keeps the move out of B.
office create C/x
move x C
sync
move x B
office move x B
patch x -log
