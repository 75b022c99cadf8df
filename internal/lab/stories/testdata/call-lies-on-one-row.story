patch x a=v2
user ben
backup 1
office move x B
sync
create x
delete x; put x
restore 1
