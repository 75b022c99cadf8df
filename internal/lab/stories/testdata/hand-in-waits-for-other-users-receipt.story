backup 1
append x log=v2; create z bad=1
sync
user ben
retry 1
office delete x
sync
restore 1
