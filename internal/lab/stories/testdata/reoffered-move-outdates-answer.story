# The sync's own upload moves the record after the server has said where it is.
user ben
backup 1
move x B
sync
user ana
backup 2
office move x A
sync
restore 2
patch x -a
user ben
sync
restore 1
