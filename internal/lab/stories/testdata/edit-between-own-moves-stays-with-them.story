# The record's row in A is no longer needed, but the tablet's own moves have brought it back there.
move x C
office add x n=300
move x A
append x log=v5
move x B
needs C B
office move x B
sync until group 1
