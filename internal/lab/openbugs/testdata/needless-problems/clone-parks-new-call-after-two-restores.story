user ben
put x
backup 1
clone # trigger
user ana
put y
sync
user ben
backup 2
restore 1
add y n=800
sync
restore 2
swap # trigger
