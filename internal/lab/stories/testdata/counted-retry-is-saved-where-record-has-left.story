# The retry's receipt has a later position than the row in B, which has its item all the same.
append x log=v1; create z bad=1
put x
move x C
sync
retry 1
add x n=300
office move x B
