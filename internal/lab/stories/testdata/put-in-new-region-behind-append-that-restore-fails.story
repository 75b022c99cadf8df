# The put in C must not conflict with the append that fails in B.
backup 1
office move x B
add x n=100
sync
append x log=v2
office move x C
sync
restore 1
append x log=v3
office move x C
put x
