put x
user ben
put x overwriting; create z
create B/x
office move x B
sync
put x n=1500
