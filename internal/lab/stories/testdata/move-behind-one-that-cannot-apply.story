create x; create z bad=1
user ben
move x C
office move x B
sync
delete x
office move x A
move x A
sync
put x
