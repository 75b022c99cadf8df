# The server no longer knows whether the other copy has sent the add.
add x n=5
clone
add x n=70
reopen
user ben
swap
sync
add x n=300
sync
swap
sync
