add x n=100
patch y @q
clone
sync
swap
append y log=v15 if:a
add y n=1600
reopen
withdraw 3
retry 1
