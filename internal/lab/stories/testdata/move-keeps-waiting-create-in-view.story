needs B C
clone
delete C/x
create x a=v2
reopen
put x
swap
office move x C
sync
put x a=v15
sync
swap
sync until request 2
move x B
