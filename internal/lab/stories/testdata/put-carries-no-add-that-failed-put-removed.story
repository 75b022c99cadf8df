add x @q n=400; create x; create z bad=1
add x n=600
put x
sync
retry 1
