# A table says that it holds the add before the record's group has come.
split A
office patch x @r
sync
add x n=5
clone
user ben
office add x n=20
sync
swap
sync
swap
office patch y a=o1
sync until group 1
