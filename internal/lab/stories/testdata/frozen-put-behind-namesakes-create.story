# The create in B replaces nothing, so the put behind it still inherits from the failed add.
add x n=300; put y
backup 1
create B/x
create x
sync
restore 1
office move x B
