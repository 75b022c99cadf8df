move x C
sync
office move x A
sync until group 1
cut
add x n=300 if:b; create z
move x B
patch x b=0
