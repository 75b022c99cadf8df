# No other copy can have the call, so it is not parked.
clone
backup 1
user ben
backup 2
patch y b=1
sync
restore 2
user ana
put y
sync
restore 1
swap
patch x b=2
