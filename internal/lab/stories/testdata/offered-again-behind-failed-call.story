# A call that shared its upload with a failed one meets no conflict with that after a restore.
backup 1
patch x a=v7; create z bad=1
put x a=v10
sync
restore 1
