# The put removes a list in which it has seen the office's item.
create x; append y log=v6
office append y log=o10
backup 1
sync
restore 1
office move x C
put y -log
