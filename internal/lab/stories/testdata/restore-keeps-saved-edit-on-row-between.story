add x n=100; append x log=v0
user ben
office add x n=1
office move x B
sync
office move x C
user ana
sync until receipt 1
cut
sync until receipt 1
cut
sync until receipt 1
cut
add x n=200; append x log=v1
needs A B C
backup 1
restore 1
sync until receipt 1
cut
sync until receipt 1
cut
sync until receipt 1
cut
sync until table 1
