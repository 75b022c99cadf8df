# The put has kept no value for a field that was saved before the put was made.
user ben
backup 1
patch x a=1
sync
put x
sync
user ana
restore 1
sync
withdraw 1
