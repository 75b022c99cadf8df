add x n=100
backup 1
sync
patch x n=5
sync
put x a=v1; create z bad=1
sync
restore 1
office delete x
sync
retry 1
retry 1
