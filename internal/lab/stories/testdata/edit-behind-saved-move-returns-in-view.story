move x C
sync until receipt 1
cut
add x n=100; append x log=v0
office move x A
sync until receipt 1
