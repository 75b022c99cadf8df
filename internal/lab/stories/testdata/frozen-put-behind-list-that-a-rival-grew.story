# The put has seen the office's item beneath the append that fails.
create x; append y log=1
office append y log=2
backup 1
sync
restore 1
office move x C
put y
