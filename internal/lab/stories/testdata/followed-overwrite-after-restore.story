office move x B
sync
backup 1
office move x C
put x overwriting
sync
restore 1
office move x A
