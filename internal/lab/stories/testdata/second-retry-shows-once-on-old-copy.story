backup 1
add x n=100 if:a
sync
restore 1
office patch x a=o1
sync until receipt 1
cut
retry 1
sync until receipt 2
cut
retry 1
