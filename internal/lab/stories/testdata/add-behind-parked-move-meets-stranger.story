clone
move y C
swap
move x C
reopen
swap
delete x
create x
sync
office move x C
swap
add x n=700
