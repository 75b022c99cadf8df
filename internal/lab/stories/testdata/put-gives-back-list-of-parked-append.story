office move x B
put x
clone
append x log=v4
sync
swap
sync
create z bad=1
put y b=large9
swap
swap
append y log=v11
append y log=v17; create z
put y
reopen
