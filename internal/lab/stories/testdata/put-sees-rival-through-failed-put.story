# The failed put left n alone, so the last one has seen the office's add.
patch x bad=1
user ben
add x n=200; create z bad=1
put x; create z
office add x n=600
sync
put x -bad
