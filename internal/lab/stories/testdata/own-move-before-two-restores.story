move y B
sync
user ben
backup 1
put y
restore 1
user ana
sync
backup 2
restore 2
user ben
sync
