# After the restore the put is of the record in A again, and the create makes another in B.
backup 1
create B/x
create x a=v3
office move x B
sync
user ben
restore 1
