# The restore undoes the move, so the patch shows in A again.
backup 2
office move x B
create C/x
user ben
patch x a=v6
office move x C
sync
restore 2
sync
user ana
sync
