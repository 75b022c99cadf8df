move x B
clone
add x n=200
swap
delete x
swap
swap
create x
move x C
append y log=v18
