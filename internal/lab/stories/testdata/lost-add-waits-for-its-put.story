# The put has left the sum to the add, and kept no value of its own. So it has to be withdrawn first.
user ben
backup 1
add x n=200
put x
sync
user ana
restore 1
sync
withdraw 1
withdraw 2
withdraw 1
