# As the epoch ends, the add lies on the row in A, and only that in B has it.
add x n=5
sync until reply 1
cut
user ben
patch x a=1
office move x B
needs B A C
sync until table 1
cut
backup 1
restore 1
user ana
needs A B C
sync until table 1
