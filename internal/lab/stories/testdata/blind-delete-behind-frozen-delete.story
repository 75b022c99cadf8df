# Parking the add freezes the first delete. The second was made in A, where its author had seen no record, so it must not take over the first one's claim.
user ben
add x n=100
user ana
clone
office move x B
sync
delete x; create z bad=1
create y
delete A/x
swap
