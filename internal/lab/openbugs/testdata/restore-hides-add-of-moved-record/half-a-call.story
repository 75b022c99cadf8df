# The row in B is of the lost epoch, and the tablet cannot tell whether it has the add. So it shows only the append.
backup 1
add x n=5; append x log=v
sync until request 1
cut
user ben
office add x n=100
office move x B
sync
restore 1 # trigger
user ana
sync until receipt 1
