append x log=v1
backup 1
put x; create z bad=1
sync
restore 1
office delete x
sync
retry 1
retry 1
