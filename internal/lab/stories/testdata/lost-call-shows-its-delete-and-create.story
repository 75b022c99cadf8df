user ben
backup 1
put y overwriting
delete y; put y
needs B C
sync
restore 1
user ana
sync until receipt 1
kill
