backup 1
needs C B A
office move x C
add x n=200; append x log=v1
sync until table 1
restore 1
sync until table 2
sync until table 1
