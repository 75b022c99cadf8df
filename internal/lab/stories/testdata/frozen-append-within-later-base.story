append y log=v7; create x
user ben
create y; patch x bad=1
backup 2
user ana
sync
restore 2
office move y B
put y
