# The put lies on two edits whose authors took the record for two.
create B/x a=v1
office move x B
patch x a=v2; put y
user ben
office add x n=800
sync
put x
