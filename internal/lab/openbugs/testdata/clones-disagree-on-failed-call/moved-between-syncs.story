delete C/x if:b; create z bad=1
put x overwriting
clone # trigger
sync
office move x C
