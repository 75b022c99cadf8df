put x
create B/x a=v1
clone
delete x
create x
swap
office move x B
