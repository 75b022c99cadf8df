# A patch that is offered again does not lose to the other user's earlier one.
patch y s=v3
user ben
patch y s=v7
backup 1
user ana
sync
add y n=2300
user ben
sync
restore 1
sync
user ana
sync
user ben
sync
