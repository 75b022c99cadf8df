# The move is from the region that the condition was made for, and ends with it.
office move x B
sync
needs A C
create x a=1 if:new
user ben
move x A
office move x C
