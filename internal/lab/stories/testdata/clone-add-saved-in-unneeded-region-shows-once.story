# The other copy saves the add in A, which this one no longer needs.
add x n=5
clone
user ben
swap
sync
swap
office move x B
needs B
sync
