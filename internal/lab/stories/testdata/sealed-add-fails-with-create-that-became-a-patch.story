add x n=1000; create z bad=1
create x
clone
sync
backup 2
delete y
sync
create y; create z bad=1
add y n=2700
swap
restore 2
create y
