# The retry has counted already. Between the two tables of the move, only the move holds the record.
add x n=5; patch x bad=1
sync
clone
retry 1
sync
swap
sync
user ben
move x B
user ana
retry 1
user ben
sync until receipt 1
sync until group 1
