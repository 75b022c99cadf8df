append y log=v1; create x
backup 1
create C/x a=v3
sync
restore 1
office move x C
create x a=v7
sync
restore 1
