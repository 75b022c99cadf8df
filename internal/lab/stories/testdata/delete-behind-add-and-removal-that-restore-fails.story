# A delete does not conflict with the tablet's own failed add and removal of one field.
append x log=v1; add y n=200
backup 1
add x n=500; patch y -n
sync
delete y
restore 1
office move y B
