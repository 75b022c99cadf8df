backup 1
office move x B
office move x C
office move x B
sync
restore 1
append x log=v10
office create B/x
