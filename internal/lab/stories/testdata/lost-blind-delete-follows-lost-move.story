# The delete had followed the move, and both are lost.
backup 1
move x B
sync
user ben
delete A/x overwriting
sync
restore 1
