user ben
put x
backup 1
clone
user ana
put y
sync
user ben
backup 2
restore 1 # trigger
add y n=800
sync
restore 2 # trigger
swap
