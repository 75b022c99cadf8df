# The last put is aborted before the one that has taken over the append.
append x log=v7; create z
put x; create y
create z
put x; create z
office move x C
sync
retry 3
retry 2
retry 3
