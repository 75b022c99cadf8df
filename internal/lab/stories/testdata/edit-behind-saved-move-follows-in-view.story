move x B
sync until receipt 1
cut
office move x C
add x n=100; append x log=v0
sync until receipt 1
