# The create is sealed before the tablet hears of the restore. It waits for the add, though ben's put lies between them.
backup 1
add x @q n=6
office move x B
user ben
sync
put x
user ana
sync
create A/x a=1
restore 1
