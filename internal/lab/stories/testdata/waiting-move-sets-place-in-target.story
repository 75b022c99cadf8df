# Others have brought the record to the move's target.
patch x -b; create z
user ben
move x B @r
office move x C
sync
put x
office move x B
sync
user ana
sync
