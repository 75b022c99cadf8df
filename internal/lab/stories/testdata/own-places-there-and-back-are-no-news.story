# The record only passes through the group of q.
split A
sync
put x @q
put x @p
sync
put x -log unnamed
