# The original has saved the add, so its retry on the clone must not apply.
create z
add z n=1; add x n=5
clone
sync
swap
withdraw 1
retry 1
sync
