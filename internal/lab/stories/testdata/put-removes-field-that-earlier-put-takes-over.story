# A put removes a field that reads did not show, once an earlier put has set it.
append x log=v1
office patch x -n
put x
add x n=1200
put x
office move x C
needs C B
sync until table 1
user ben
put x
