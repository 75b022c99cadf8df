# A record that has moved is not shown in its old region without its unsaved add.
split A
put x overwriting
sync until group 3
add x n=300
office move x B
cut
sync until receipt 1
