# The patch in C shares a base with the put before it, but is no part of the record beneath that put.
put y s=0
sync
user ben
add y n=400
backup 2
put x if:a; put y s=v8; create z bad=1
patch y s=v12; patch y bad=1
sync
retry 1
user ana
office move y C
sync
retry 1
restore 2
office create x
sync
create y
