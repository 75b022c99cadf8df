user ben
append y log=v3
user ana
backup 1
office move y B
sync
backup 2
put y a=v7
user ben
restore 1
sync
restore 2
patch x a=v11
