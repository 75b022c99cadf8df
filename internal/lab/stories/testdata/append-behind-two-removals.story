# An append meets the office's removal of its list, once the tablet's own removal has failed.
office move x B
office create x
sync until request 1
put x -log; put y
sync
append x log=v7
