# No other copy can have the call, so it is not parked.
backup 1
clone
restore 1
add x n=400; patch x bad=1
backup 2
sync
retry 1
swap
restore 2
add y n=2400
