# The edit follows its record to the target of the tablet's pending move, and the next move is shown without it.
move x C
add x n=100; append x log=v0
move x A
move x B
sync until receipt 1
cut
office move x A
sync until table 1
