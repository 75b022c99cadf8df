# The last patch comes to lie on A's row, and is then parked.
put x pin=1
move x B
clone
patch y @q
patch x pin=1
swap
