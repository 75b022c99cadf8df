strict
clone
add x n=5
user ben
swap
patch x n=20 # trigger
sync
swap
sync
