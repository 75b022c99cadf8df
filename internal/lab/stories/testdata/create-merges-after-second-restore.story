user ben
backup 1
backup 2
patch y -b; delete y
create y
sync
restore 1
office delete y
sync
user ana
restore 2
