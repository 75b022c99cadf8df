move x C
sync
office move x A
sync until group 1
patch x @q; create z
cut
add x n=300 if:b; create z
move x B
patch x b=0
