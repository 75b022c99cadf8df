# The two calls are to different records after the first restore, and to one after the second.
user ben
put x a=1
backup 1
office move x C
user ana
sync
backup 2
put x a=2 overwriting
restore 1
sync
restore 2
