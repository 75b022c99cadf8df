# The source's download comes first, and the target's copy has lost the record since the move.
office move x B
move x B
move x C
backup 1
sync
needs B A C
user ben
office move x B
sync
restore 1
sync until group 2
