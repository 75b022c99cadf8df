append x log=v2; create z
backup 1
office move x B
put x
sync
put x overwriting
restore 1
retry 1
