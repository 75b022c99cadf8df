needs A C B
office add x n=1
add x n=100; append x log=v0
office move x B
sync until receipt 1
cut
sync until table 2
move x C
