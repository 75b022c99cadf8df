add y n=300
user ben
office move x C
append y log=v4; append x log=v5
append y log=v6
put y
user ana
backup 2
sync
restore 2
