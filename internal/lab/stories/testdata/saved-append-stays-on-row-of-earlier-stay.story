# The record has come back, and the append is saved there, while reads have only the row in C.
sync until reply 1
office move x C
append x log=v2
sync
office move x A
sync until receipt 1
