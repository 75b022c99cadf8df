backup 1
user ben
patch y -b
sync
restore 1
user ana
create y
sync
user ben
sync
withdraw 3
