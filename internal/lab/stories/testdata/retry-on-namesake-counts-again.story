put y; create z bad=1
create C/x; create z
add x n=1800; create z
put x
sync
retry 1
office delete x
retry 1
sync
retry 1
