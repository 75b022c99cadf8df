# The record moves on between the answer to where it is and its fetch from there.
needs A
sync
append x log=v1
user ben
sync
office move x B
sync until request 5
office move x C
sync
