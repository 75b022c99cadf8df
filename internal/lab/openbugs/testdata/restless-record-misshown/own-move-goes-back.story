# The pending move shows the record without the office's add, which it had shown before.
office move x C
sync
office add x n=1
add x n=3200; append x log=v5
office move x A
sync until table 1
office move x B
move x C
sync until receipt 1
