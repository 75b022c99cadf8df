# The delete goes back to A, which says nothing of the new record in B.
backup 1
delete x if:b
office move x B
sync
create B/x
restore 1
office patch x s=0
