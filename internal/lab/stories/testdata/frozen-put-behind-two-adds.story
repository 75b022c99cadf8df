backup 1
patch x s=v8; add y n=900
add y n=1000; put y
sync
restore 1
office move x B
