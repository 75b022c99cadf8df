user ben
office add x n=5
put x
needs C B
move x C
user ana
sync
delete x
create x
