# The record has left the copy beneath an overwrite that is not its first edit. The last put must not take that one's place.
office move x C
patch x @q; add y n=300
user ben
needs C B
put x; put y @r overwriting
sync
put y
