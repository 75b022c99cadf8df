create z
add z n=1; add x n=5
clone
sync # trigger
swap
withdraw 1
retry 1
sync
