move x B
sync until receipt 1
add x n=100
office delete x
