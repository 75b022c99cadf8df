office move x C
sync
user ben
add x n=100
office move x A
user ana
sync
put x
needs
office move x B # trigger
sync
