# The other copy changes the field, and has never had the add.
clone
add x n=5
reopen
user ben
swap
add x n=20
sync
swap
sync
