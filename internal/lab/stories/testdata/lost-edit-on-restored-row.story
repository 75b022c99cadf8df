# A row from before the restore holds the edit already, so it is laid on the restored one.
user ben
put x
sync
user ana
backup 1
put x n=400
office move x B
sync
restore 1
sync until table 2
delete x
