# The other copy's receipts are released, but it cannot have an add that was made since the opening.
clone
add x n=5
user ben
swap
patch x n=20
sync
add x n=300
sync
swap
sync
