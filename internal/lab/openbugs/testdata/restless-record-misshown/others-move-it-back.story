# Others take the record back to the source of the tablet's saved move, and the edit behind that move has no row.
office move x B
move A/x C
sync until receipt 1
cut
add x n=100; append x log=v0
move B/x A
sync until reply 2
cut
office move x B
sync until table 1
cut
add x n=200; append x log=v1
sync until receipt 1
