user ben
backup 2
add x n=1100; append y log=v12
clone
user ana
swap
office move y B
sync
restore 2
retry 1
