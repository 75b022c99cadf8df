create x; create z bad=1
user ben
move x C
office move x B # trigger
sync
delete x # trigger
office move x A # trigger
move x A # trigger
sync
put x # trigger
