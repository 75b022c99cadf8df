# The record of a move that a restore has undone has the edits that were made after it had moved on.
backup 1
move x B
move x A
append x log=v6
sync
office move x B
user ben
sync
restore 1
office move x C
