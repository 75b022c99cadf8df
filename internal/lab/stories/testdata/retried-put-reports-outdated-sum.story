append y log=v6; create x
office move x B
put y; create z bad=1
sync
dismiss 1
append y log=v31
retry 1
