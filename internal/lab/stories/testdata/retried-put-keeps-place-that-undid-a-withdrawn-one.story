put x @q
move x C
office move x B
put x @p
withdraw 1
sync
retry 1
retry 1
