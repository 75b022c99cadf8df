# The condition followed its record through B to C. The put in B depends on it.
office move x B
office move x C
backup 1
append x log=v5 if:a
sync
office move x B
sync
restore 1
create x
office create x
