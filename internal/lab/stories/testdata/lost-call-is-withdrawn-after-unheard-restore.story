backup 1
put x
sync
user ben
backup 2
restore 1
sync
restore 2
withdraw 2
