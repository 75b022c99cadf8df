# The other copy has saved the add in the record's new region, so this one must not show it twice.
add x n=5
clone
office move x B
sync
swap
user ben
sync
user ana
sync until receipt 1
cut
