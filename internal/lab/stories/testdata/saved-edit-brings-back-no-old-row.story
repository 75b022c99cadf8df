needs B C A
add x n=100; append x log=v0
sync until table 2
cut
add x n=400; append x log=v2
office move x B
sync until table 1
cut
sync until table 2
cut
add x n=800; append x log=v3
sync until table 1
