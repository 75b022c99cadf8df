# The record moved to A when the condition was saved already. The move from there depends on it.
office move x B
backup 1
office patch x a=o10
sync
add x n=1300 if:a
sync
office move x A
sync
restore 1
move x B
