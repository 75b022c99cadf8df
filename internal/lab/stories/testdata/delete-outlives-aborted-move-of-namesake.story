create B/x
move x C
sync
move x A
move x B
delete C/x
