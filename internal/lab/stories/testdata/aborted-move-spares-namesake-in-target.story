patch x @p if:a
create B/x
move x C
office delete x
clone
sync until receipt 1
office move x C
swap
add x n=1000
