# A put gives the record a sum that two failed calls were to leave.
backup 1
office move x B
sync
office move x A
add x n=800
put x
sync
put x
restore 1
