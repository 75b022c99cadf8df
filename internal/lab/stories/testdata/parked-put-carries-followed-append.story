# The put has the append in it, though that had followed the record and the put had not.
backup 1
create x
append x log=v2
put x
restore 1
office move x B
sync
retry 1
retry 1
retry 1
