backup 1
put x s=v5; add y n=600
sync
office move x C
put x
sync
restore 1
office move x B
