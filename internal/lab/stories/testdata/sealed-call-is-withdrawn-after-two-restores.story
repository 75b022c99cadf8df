backup 1
user ben
move x C
sync
user ana
backup 2
create x
restore 1
patch x s=v12
sync
user ben
restore 2
create y
withdraw 3
