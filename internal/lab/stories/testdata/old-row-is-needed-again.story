user ben
office move x B
sync
add x n=400
needs C A
office move x C
user ana
sync until table 2
cut
