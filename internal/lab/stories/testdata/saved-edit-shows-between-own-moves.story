move x C
move C/x A
sync until receipt 1
add x n=200; append x log=v1
move x C
add x n=400; append x log=v2
cut
sync until receipt 1
cut
sync until receipt 1
