office move x C
patch x -log
create B/x
user ben
sync
office move x B
delete x
add x n=900
