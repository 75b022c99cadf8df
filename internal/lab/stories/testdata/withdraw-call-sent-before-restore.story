# The last patch has been sent, and leaves its upload to wait for ben. It cannot be withdrawn, since the second backup holds it.
user ben
backup 1
add y n=4
sync
user ana
patch y a=1; patch x -a
patch x b=1
sync
backup 2
restore 1
sync
restore 2
withdraw 3
