# The claim's receipt is lost, so it looks like the guard of a copy of the open store.
patch x a=v1
sync
clone
add y n=200
sync
swap
patch y b=0
sync until group 1
sync until reply 1
cut
office move x B
add x n=900
sync
