# The add is sent back to A. That says nothing of the new record in B.
add x n=400
needs C A
backup 1
office move x B
sync
user ben
restore 1
create B/x
needs A B C
sync
user ana
sync
