# As for an unsent add, but its request was lost.
add x n=5
clone
sync until request 1
cut
user ben
swap
sync
add x n=300
sync
patch y a=v1
sync
swap
sync
