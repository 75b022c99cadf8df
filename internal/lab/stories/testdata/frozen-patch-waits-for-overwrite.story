put x
backup 1
sync
user ben
create x overwriting; patch y a=v6
patch x n=700
sync
restore 1
office delete y
