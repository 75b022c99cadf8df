# The clone aborts the put, and must not hand it in.
delete C/x if:b; create z bad=1
put x overwriting
clone
sync
office move x C
