# The store has parked the call itself, so a receipt that says "moved" is no sign of another copy.
add x n=100; append x log=v0
office move x B
backup 1
sync
restore 1
office move x C
sync
backup 2
restore 2
