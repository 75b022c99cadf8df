# The first append is saved in B, and the second in A.
needs C A B
office move x B
append x log=v3
sync until table 2
append x log=v4
sync until receipt 1
sync until reply 1
office move x A
sync
sync until receipt 1
